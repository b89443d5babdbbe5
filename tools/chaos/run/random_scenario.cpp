// A job of random shape, and one to three faults drawn at random. Only the checker and the limit
// on hangs judge it.
#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <numeric>

#include "run/scenario.hpp"

namespace chaos {
namespace {

class Dice {
 public:
  explicit Dice(std::uint64_t seed) : state_(mix(seed + 1)) {}

  /// Both ends are included.
  int between(int low, int high) { return low + static_cast<int>(next() % (high - low + 1)); }
  bool one_in(int count) { return between(1, count) == 1; }
  Seconds up_to(Seconds most) { return most * between(0, 1000) / 1000; }
  int one_of(const Ranks& choices) {
    return *std::next(choices.begin(), between(0, static_cast<int>(choices.size()) - 1));
  }
  /// At least one, and not all unless there is only one.
  Ranks some_of(Ranks choices) {
    Ranks chosen;
    const int most = std::max(1, static_cast<int>(choices.size()) - 1);
    for (int count = std::min(between(1, most), between(1, most)); count > 0; --count) {
      const int choice = one_of(choices);
      chosen.insert(choice);
      choices.erase(choice);
    }
    return chosen;
  }

 private:
  std::uint64_t next() { return mix(++state_); }

  std::uint64_t state_;
};

Setup draw_setup(Dice& dice, bool may_use_network) {
  Setup setup{.needs_network = dice.one_in(2) && may_use_network};
  const bool is_wide = dice.one_in(6);
  setup.nodes.resize(is_wide ? dice.between(8, 16) : dice.between(setup.needs_network ? 2 : 1, 6));
  for (int& processes : setup.nodes) processes = dice.between(1, is_wide ? 2 : 4);
  if (dice.one_in(20)) setup.nodes.resize(dice.between(16, 32), dice.between(1, 4));
  if (setup.nodes.size() == 1) setup.nodes.front() += 2;
  setup.workload.mix = static_cast<EpochMix>(dice.between(0, 2));
  if (dice.one_in(2)) setup.hops = dice.between(1, 3);
  // Buffers for so many neighbours do not fit the memory bound.
  if (setup.hops == 1 && std::reduce(setup.nodes.begin(), setup.nodes.end()) > 64) setup.hops = 2;
  setup.restarts = dice.one_in(4);
  setup.spares = dice.one_in(5) ? dice.between(1, 2) : 0;
  if (dice.one_in(8)) setup.pause_limit = 1.5;
  setup.forks_children = dice.one_in(10);
  return setup;
}

void draw_state(Dice& dice, Setup& setup) {
  setup.state = {.copies = dice.one_in(3) ? 2 : 1, .has_directory = dice.one_in(3)};
  if (setup.state->has_directory && dice.one_in(3)) setup.state->copies = 0;
  setup.state->may_start_afresh = dice.one_in(4);
  setup.phase_updates = 20'000 << dice.between(0, 6);
  // Enough for shards of megabytes.
  if (std::reduce(setup.nodes.begin(), setup.nodes.end()) <= 6 && dice.one_in(5)) {
    setup.phase_updates = 12'000'000;
  }
  // So that most faults find the job at work on its state.
  setup.workload.mix = EpochMix::short_only;
}

/// One fault and its aftermath, in a steady job of at least two.
class Round {
 public:
  Round(Trial& trial, Dice& dice, Ranks members)
      : trial_(trial), dice_(dice), members_(std::move(members)) {
    for (const Rank rank : members_) nodes_.insert(trial.cluster().node_of(rank));
  }

  void play(bool strikes_agents) {
    constexpr std::array process_faults{
        &Round::pause_in_endgame,     &Round::end_amid_faults, &Round::pause_in_regroup,
        &Round::pause_and_kill_often, &Round::kill_some,       &Round::kill_node,
        &Round::kill_launcher,        &Round::kill_in_turn,    &Round::crash_in_endgame,
        &Round::crash_in_regroup,     &Round::leave,           &Round::pause,
        &Round::kill_beside_pause};
    constexpr std::array network_faults{&Round::end_amid_cut,
                                        &Round::lose_machine,
                                        &Round::cut_in_regroup,
                                        &Round::reject_for_a_while,
                                        &Round::partition,
                                        &Round::partition,
                                        &Round::kill_link,
                                        &Round::cut_for_a_while,
                                        &Round::cut_for_a_while,
                                        &Round::kill_during_cut,
                                        &Round::cut_beside_pause,
                                        &Round::break_connection,
                                        &Round::kill_amid_packet_loss};
    const bool can_cut = trial_.cluster().setup().needs_network && nodes_.size() > 1;
    const auto& faults = can_cut && !dice_.one_in(4) ? network_faults : process_faults;
    sleep_for(dice_.up_to(0.3));
    if (strikes_agents && !dice_.one_in(4)) return aim_at_agents(can_cut);
    if (trial_.cluster().setup().state && !dice_.one_in(4)) return aim_at_state(can_cut);
    (this->*faults[dice_.between(0, faults.size() - 1)])();
  }

 private:
  void kill_some() { trial_.kill(dice_.some_of(members_)); }

  void kill_node() {
    if (nodes_.size() == 1) return kill_some();
    trial_.kill(members_ - trial_.cluster().ranks_on(nodes_ - Nodes{dice_.one_of(nodes_)}));
  }

  void kill_launcher() {
    // A launcher's death takes the replacements too, for which the survivors would wait in vain.
    if (trial_.cluster().setup().restarts) return kill_node();
    trial_.kill_launcher(dice_.one_of(nodes_));
  }

  void kill_in_turn() {
    const Rank first = dice_.one_of(members_);
    trial_.kill({first});
    sleep_for(dice_.up_to(0.7));
    trial_.kill({dice_.one_of(members_ - Ranks{first})});
  }

  void crash_in_endgame() {
    const Rank victim = dice_.one_in(2) ? *members_.begin() : dice_.one_of(members_);
    const Moment moment = dice_.one_in(2) ? Moment::closing : Moment::done;
    trial_.order_crash(victim, moment, dice_.one_in(3) ? 0 : dice_.up_to(0.002));
    trial_.await_gone({victim});
  }

  void crash_in_regroup() {
    const Rank first = dice_.one_of(members_);
    const Rank second = dice_.one_of(members_ - Ranks{first});
    const Moment moment = dice_.one_in(3) ? Moment::joined : Moment::regrouping;
    trial_.order_crash(second, moment, dice_.up_to(dice_.one_in(2) ? 0.02 : 0.4));
    trial_.kill({first});
    trial_.await_gone({second});
  }

  void leave() {
    // The survivors would wait for a replacement, and the launcher starts none after a clean exit.
    if (trial_.cluster().setup().restarts) return kill_some();
    const Rank leaver = dice_.one_of(members_);
    trial_.order_to_leave(leaver);
    trial_.await_gone({leaver});
  }

  void pause() {
    const Ranks paused = dice_.some_of(members_);
    trial_.stop(paused);
    sleep_for(dice_.up_to(1.5 * trial_.timeout()));
    trial_.resume(paused);
  }

  void kill_beside_pause() {
    const Ranks paused = dice_.some_of(members_);
    const Rank victim = dice_.one_of(members_);
    trial_.stop(paused);
    sleep_for(dice_.up_to(0.1));
    trial_.kill({victim});
    sleep_for(dice_.up_to(1.5));
    trial_.resume(paused - Ranks{victim});
  }

  /// A loss takes about 0.3 s to settle, and the regroup follows at once.
  void kill_and_await_regroup() {
    trial_.kill({dice_.one_of(members_)});
    sleep_for(0.25 + dice_.up_to(0.08));
  }

  void pause_in_regroup() {
    kill_and_await_regroup();
    members_ = trial_.members();
    if (members_.size() > 1) kill_beside_pause();
  }

  /// Some are always stopped, in a different part of the protocol each time.
  void pause_and_kill_often() {
    for (int turn = 0; turn < 12; ++turn) {
      members_ = trial_.members();
      if (members_.size() < 2) return;
      const Ranks paused = dice_.some_of(members_);
      trial_.stop(paused);
      if (dice_.one_in(5)) trial_.kill({dice_.one_of(members_ - paused)});
      sleep_for(dice_.up_to(0.4));
      trial_.resume(paused);
      sleep_for(dice_.up_to(0.003));
    }
  }

  /// It may alone know that an epoch is done, or alone not know, and the others may all leave.
  void pause_in_endgame() {
    const Rank sleeper = dice_.one_in(2) ? *members_.begin() : dice_.one_of(members_);
    trial_.order_stop(sleeper, Moment::closing, dice_.up_to(0.001));
    trial_.await_stopped({sleeper});
    if (dice_.one_in(2) && !trial_.cluster().setup().restarts) {
      for (const Rank rank : members_ - Ranks{sleeper}) trial_.order_to_leave(rank);
    }
    trial_.kill({dice_.one_of(members_)});
    sleep_for(dice_.up_to(1));
    trial_.resume({sleeper});
  }

  /// Clients notice the order within 50 ms, so the fault meets the last epoch or the farewells.
  void begin_to_end() {
    trial_.order_finish();
    sleep_for(dice_.up_to(0.03));
  }

  void end_amid_faults() {
    begin_to_end();
    kill_beside_pause();
    trial_.await_gone(members_);
  }

  void end_amid_cut() {
    begin_to_end();
    split();
    trial_.await_gone(members_);
    trial_.heal();
  }

  void lose_machine() {
    const Nodes dead{dice_.one_of(nodes_)};
    trial_.cut(dead, trial_.cluster().nodes() - dead);
    trial_.kill_launcher(*dead.begin());
    heal_when_told();
  }

  void cut_in_regroup() {
    kill_and_await_regroup();
    split();
    sleep_for(dice_.up_to(trial_.timeout() + 2));
    trial_.heal();
    outlast_verdicts();
  }

  void reject_for_a_while() {
    const Nodes side = dice_.some_of(nodes_);
    trial_.reject(side, trial_.cluster().nodes() - side, dice_.one_in(2));
    sleep_for(dice_.up_to(trial_.timeout() + 2));
    trial_.heal();
    outlast_verdicts();
  }

  void split() {
    const Nodes side = dice_.some_of(nodes_);
    const Nodes others = trial_.cluster().nodes() - side;
    if (dice_.one_in(4)) {
      trial_.mute(side, others);
    } else {
      trial_.cut(side, others);
    }
  }

  void heal_when_told() {
    trial_.await_told(members_);
    if (dice_.one_in(2)) trial_.await_steady();
    trial_.heal();
  }

  void partition() {
    split();
    heal_when_told();
  }

  void kill_link() {
    const int one = dice_.one_of(nodes_);
    trial_.mute({one}, {dice_.one_of(nodes_ - Nodes{one})});
    // Two hosts that share no link do not notice, so there may be nothing to wait for.
    sleep_for(trial_.timeout() + 1.5);
    trial_.heal();
  }

  void cut_for_a_while() {
    for (int flap = dice_.between(1, 2); flap > 0; --flap) {
      split();
      sleep_for(dice_.up_to(trial_.timeout() + 0.6));
      trial_.heal();
      sleep_for(dice_.up_to(0.5));
    }
    outlast_verdicts();
  }

  void kill_during_cut() {
    split();
    sleep_for(dice_.up_to(trial_.timeout()));
    trial_.kill({dice_.one_of(members_)});
    heal_when_told();
  }

  void cut_beside_pause() {
    const Ranks paused = dice_.some_of(members_);
    trial_.stop(paused);
    split();
    sleep_for(dice_.up_to(trial_.timeout() + 2));
    trial_.resume(paused);
    heal_when_told();
  }

  void break_connection() {
    if (dice_.one_in(2)) {
      trial_.reset_one_connection();
    } else {
      trial_.damage_one_packet();
    }
    sleep_for(0.5);
    trial_.heal();
    outlast_verdicts();
  }

  void kill_amid_packet_loss() {
    trial_.cluster().network().drop_at_random(5);
    sleep_for(dice_.up_to(1));
    kill_some();
    trial_.await_steady();
    trial_.heal();
  }

  /// Some are stopped, perhaps in a regroup, and something else may fail meanwhile.
  void aim_at_agents(bool can_cut) {
    if (dice_.one_in(3)) kill_and_await_regroup();
    if (dice_.one_in(5)) return kill_launcher();
    const Nodes paused = dice_.some_of(nodes_);
    const Ranks sleepers = dice_.one_in(2) ? trial_.cluster().ranks_on(paused) : Ranks{};
    trial_.stop_agents(paused);
    trial_.stop(sleepers);
    sleep_for(dice_.up_to(0.1));
    const bool cuts = can_cut && dice_.one_in(2);
    if (cuts) split();
    if (!dice_.one_in(3)) dice_.one_in(3) ? kill_launcher() : kill_some();
    sleep_for(dice_.up_to(2 * trial_.timeout()));
    trial_.resume(sleepers);
    trial_.resume_agents(paused);
    if (cuts) trial_.heal();
    outlast_verdicts();
  }

  void aim_at_state(bool can_cut) {
    constexpr std::array steps{Moment::updating, Moment::committing, Moment::committing,
                               Moment::resumable, Moment::resumable};
    const Moment step = steps[dice_.between(0, steps.size() - 1)];
    if (can_cut && dice_.one_in(2)) return cut_in(step);
    dice_.one_in(2) ? crash_again_and_again_in(step) : pause_and_kill_in(step);
  }

  /// Steps take from under a millisecond to a tenth of a second.
  Seconds draw_delay() { return dice_.up_to(0.1) / (1 << dice_.between(0, 7)); }

  /// The lowest rank plans restores and publishes commits.
  Rank draw_victim(const Ranks& choices) {
    return dice_.one_in(3) ? *choices.begin() : dice_.one_of(choices);
  }

  /// An order is read during the regroup, so the next crash finds the same phase being done again.
  void crash_again_and_again_in(Moment step) {
    Ranks others = members_;
    const auto take_victim = [&] {
      const Rank victim = draw_victim(others);
      others.erase(victim);
      return victim;
    };
    if (others.size() > 2 && dice_.one_in(2)) {
      trial_.order_crash(take_victim(), Moment::restoring, draw_delay());
    }
    for (int count = dice_.between(1, 3); count > 0 && others.size() > 1; --count) {
      const Rank victim = take_victim();
      trial_.order_crash(victim, step, draw_delay());
      trial_.await_gone({victim});
    }
    trial_.await_gone(members_ - others);
  }

  /// The others soon wait for it, so whatever comes next finds them all in that step.
  Rank halt_in(Moment step) {
    const Rank sleeper = draw_victim(members_);
    const bool is_in_restore = members_.size() > 2 && dice_.one_in(4);
    trial_.order_stop(sleeper, is_in_restore ? Moment::restoring : step, draw_delay());
    if (is_in_restore) trial_.kill({dice_.one_of(members_ - Ranks{sleeper})});
    trial_.await_stopped({sleeper});
    return sleeper;
  }

  void pause_and_kill_in(Moment step) {
    const Rank sleeper = halt_in(step);
    if (!dice_.one_in(4)) dice_.one_in(4) ? kill_some() : kill_node();
    sleep_for(dice_.up_to(dice_.one_in(2) ? 0.01 : 1.5 * trial_.timeout()));
    trial_.resume({sleeper});
  }

  void cut_in(Moment step) {
    const Rank sleeper = halt_in(step);
    const Nodes lone{dice_.one_in(2) ? trial_.cluster().node_of(sleeper) : dice_.one_of(nodes_)};
    dice_.one_in(3) ? split() : trial_.cut(lone, trial_.cluster().nodes() - lone);
    trial_.resume({sleeper});
    sleep_for(dice_.up_to(2 * trial_.timeout() + 2));
    trial_.heal();
    outlast_verdicts();
  }

  /// A job that looks steady may have a failure on its way, which should not meet the job's end.
  void outlast_verdicts() { sleep_for(1); }

  Trial& trial_;
  Dice& dice_;
  Ranks members_;
  Nodes nodes_;
};

}  // namespace

Scenario random_scenario(std::uint64_t seed, bool may_use_network, bool keeps_state,
                         bool strikes_agents, std::pair<int, int> shape) {
  Dice dice{seed};
  Setup setup = draw_setup(dice, may_use_network);
  if (const auto [nodes, processes] = shape; nodes > 0) {
    setup.nodes.assign(nodes, processes);
    // The drawn ones suit small jobs: a crowded core can pause a process for seconds.
    setup.hops.reset();
    setup.pause_limit.reset();
  }
  if (keeps_state) draw_state(dice, setup);
  return {fmt::format("seed-{}", seed), std::move(setup),
          [dice, strikes_agents](Trial& trial) mutable {
            trial.start();
            for (int rounds = dice.between(1, 3); rounds > 0; --rounds) {
              Ranks members = trial.await_steady();
              if (members.size() < 2) return;
              Round{trial, dice, std::move(members)}.play(strikes_agents);
            }
          }};
}

}  // namespace chaos
