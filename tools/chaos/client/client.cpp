#include "client/client.hpp"

#include <unistd.h>

#include <cstdlib>

#include "client/orders.hpp"
#include "client/phases.hpp"
#include "fabric.hpp"
#include "relay/relay.hpp"
#include "system_error.hpp"

namespace chaos {
namespace {

using relay::Status;

constexpr int most_pushes_per_advance = 4096;
constexpr std::uint64_t slices_in_phase = 61;

double number_from_environment(const char* name, double otherwise) {
  const char* const text = std::getenv(name);
  const double number = text == nullptr ? 0 : std::atof(text);
  return number > 0 ? number : otherwise;
}

Identity own_identity() {
  return {.launch_rank = static_cast<Rank>(number_from_environment("RELAY_RANK", 0)),
          .pid = ::getpid(),
          .launcher_pid = ::getppid(),
          .timeout = number_from_environment("RELAY_TIMEOUT_S", 30),
          .pause_limit = number_from_environment("RELAY_PAUSE_LIMIT_S", never),
          .takes_detours = !is_over_ucx()};
}

Lineup lineup_of(const relay::Job& job) {
  Lineup lineup{.generation = job.generation()};
  for (Rank rank = 0; rank < job.size(); ++rank) {
    lineup.launch_ranks.push_back(job.launch_rank(rank));
    lineup.previous_ranks.push_back(job.previous_rank(rank).value_or(Lineup::newcomer));
    lineup.nodes.push_back(job.node_of(rank));
    lineup.hosts.push_back(job.host_of(rank));
  }
  return lineup;
}

void fork_idle_child(Seconds lifetime, const std::filesystem::path& release) {
  const Seconds end = now() + lifetime;
  const pid_t child = ::fork();
  if (child < 0) throw_system_error("fork");
  if (child > 0) return;
  while (now() < end && ::access(release.c_str(), F_OK) != 0) sleep_for(0.2);
  ::_exit(EXIT_SUCCESS);
}

class Client {
 public:
  Client(const ClientSettings& settings, const Identity& identity)
      : settings_(settings),
        recorder_(settings.directory, identity),
        orders_(settings.directory, identity.launch_rank, recorder_),
        finish_at_(now() + settings.duration),
        checkpoints_(settings.checkpoints),
        plan_(slices_in_phase, (settings.phase_updates + slices_in_phase - 1) / slices_in_phase) {}

  int run() {
    orders_.attend(now());
    orders_.pass(Moment::starting);
    try {
      relay::Job job = relay::Job::join();
      const bool has_ended_well = take_part(job);
      recorder_.note_leaving();
      if (orders_.is_to_leave()) job.leave();
      return has_ended_well ? EXIT_SUCCESS : EXIT_FAILURE;
    } catch (const relay::NotAdmitted&) {
      // The others may be admitting it just now, and will then rightly name it.
      recorder_.note_leaving();
      return EXIT_SUCCESS;
    } catch (const relay::StartupError& error) {
      recorder_.note_failure_to_start({error.missing().begin(), error.missing().end()},
                                      error.what());
      recorder_.note_leaving();
      return EXIT_FAILURE;
    }
  }

 private:
  bool take_part(relay::Job& job) {
    while (run_generation(job) == Status::failed && !orders_.is_to_leave()) {
      if (job.failure().value().reason == relay::Reason::aborted) break;
      orders_.pass(Moment::regrouping);
      try {
        job = job.regroup();
      } catch (const relay::RegroupRefused& refusal) {
        recorder_.note_refusal(refusal.what());
        return false;
      }
    }
    return true;
  }

  /// Returns the outcome of its last epoch.
  Status run_generation(const relay::Job& job) {
    recorder_.note_joined(lineup_of(job), job.rank());
    orders_.pass(Moment::joined);
    relay::Conveyor<Item> conveyor{job};
    std::optional<Phases> phases;
    if (settings_.phase_updates > 0) {
      const relay::CheckpointOptions& options = settings_.checkpoints;
      recorder_.note_keeping(
          {options.copies.value(), !options.directory.empty(), options.may_start_afresh},
          job.node_of(job.rank()), !job.failure());
      phases.emplace(job, checkpoints_, plan_, job.generation(),
                     std::bind_front(&Orders::pass, &orders_));
      // So that an order given during the regroup can strike the phase that is being resumed.
      orders_.attend(now());
    }
    if (settings_.forks_child)
      fork_idle_child(settings_.duration, release_file(settings_.directory));
    if (phases && !run_step(job, *phases, &Phases::restore)) return Status::failed;

    for (int epoch = 1;; ++epoch) {
      if (phases && !run_step(job, *phases, &Phases::run_next)) return Status::failed;
      if (run_epoch(conveyor, epoch) == Status::failed) {
        recorder_.note_failure(conveyor.failure().value());
        return Status::failed;
      }
      recorder_.note_done();
      orders_.pass(Moment::done);
      if (is_final_epoch_ || orders_.is_to_leave()) return Status::done;
    }
  }

  /// It is recorded as an epoch without items, so that P3 to P6 are checked for it too.
  bool run_step(const relay::Job& job, Phases& phases,
                std::optional<CommitSeen> (Phases::*step)()) {
    recorder_.begin_epoch();
    recorder_.note_advancing(/*is_closed=*/true, now());
    const std::optional<CommitSeen> seen = (phases.*step)();
    if (seen) {
      recorder_.note_commit(*seen);
      recorder_.note_done();
    } else {
      recorder_.note_failed_step(phases.step());
      recorder_.note_failure(job.failure().value());
    }
    return seen.has_value();
  }

  Status run_epoch(relay::Conveyor<Item>& conveyor, int epoch) {
    const relay::Job& job = conveyor.job();
    Traffic traffic{settings_.workload, epoch, job.rank(), job.size(), now()};
    is_final_epoch_ = false;
    recorder_.begin_epoch();
    conveyor.begin();
    while (true) {
      const Seconds time = now();
      orders_.attend(time);
      traffic.watch_clock(time);
      if (orders_.is_to_finish() || time >= finish_at_) traffic.announce_the_end();
      const bool is_closed = !traffic.target();
      if (is_closed) orders_.pass(Moment::closing);

      recorder_.note_advancing(is_closed, time);
      const Status status = conveyor.advance(is_closed);
      if (status != Status::working) return status;
      push_some(conveyor, traffic);
      while (const auto arrival = conveyor.pull()) {
        recorder_.note_pulled(arrival->item, arrival->from);
        is_final_epoch_ |= arrival->item.is_final != 0;
      }
    }
  }

  void push_some(relay::Conveyor<Item>& conveyor, Traffic& traffic) {
    for (int count = 0; count < most_pushes_per_advance && traffic.target(); ++count) {
      const Rank target = *traffic.target();
      if (!conveyor.push(target, recorder_.next_item(target, traffic.is_final()))) return;
      recorder_.note_pushed(target);
      traffic.note_accepted();
    }
  }

  const ClientSettings& settings_;
  Recorder recorder_;
  Orders orders_;
  Seconds finish_at_;
  relay::Checkpoints checkpoints_;
  PhasePlan plan_;
  /// Someone has said so to every rank, so once this epoch is done all of them know.
  bool is_final_epoch_ = false;
};

}  // namespace

int run_client(const ClientSettings& settings) {
  return Client{settings, own_identity()}.run();
}

}  // namespace chaos
