// The kinds of phase. To add one, write a function that keeps a ledger for each of its epochs and
// runs them to their end, and give it a line in the table.
#include <fmt/format.h>

#include <csignal>
#include <thread>

#include "round.hpp"

namespace audit::soak {
namespace {

constexpr Word longest_flood_ns = 3'000'000'000;
/// Longer than hosts' clocks differ, so that an early `done` shows on any host.
constexpr std::chrono::milliseconds straggle{400};

/// Keeps what one process must take, or what must travel item by item, from growing with the job.
Word most_items_for(Traffic traffic, const EpochPlan& plan, Word job_size) {
  if (traffic == Traffic::uniform) return plan.most_items;
  const Word most_for_one_target = 100'000'000 / (plan.item_bytes + 16) / job_size;
  return std::min(plan.most_items, traffic == Traffic::chain ? 3000 : most_for_one_target);
}

Epoch begin(Round& round, Word lane, Traffic traffic, Mode mode) {
  EpochPlan plan = EpochPlan::draw(mix(round.key, lane), mode, round.job.size(), max_item_bytes);
  // Full buffers of smaller items take a hot target minutes to check.
  if (mode == Mode::flood) plan.item_bytes = std::max<std::size_t>(plan.item_bytes, 16);
  plan.traffic = traffic;
  plan.most_items = most_items_for(traffic, plan, round.job.size());
  return {round.conveyors.at(lane), plan, round.open_ledger(lane), round.diary};
}

bool is_working(const Epoch& epoch) {
  return epoch.status() == relay::Status::working;
}

/// Each process floods for a time of its own.
Word draw_end_of_flood_ns(const Round& round) {
  return now_ns() + mix(round.key, round.job.rank()) % longest_flood_ns;
}

/// Rank 0 as often as all others together, since a design is most likely to lean on it.
bool is_singled_out(const Round& round) {
  const Word draw = mix(round.key, 7) % (2 * Word(round.job.size()));
  return Word(round.job.rank()) == (draw % 2 == 0 ? 0 : draw / 2);
}

template <Traffic traffic, Mode mode = Mode::mixed>
void plain(Round& round) {
  const Word end_of_flood_ns = draw_end_of_flood_ns(round);
  Epoch epoch = begin(round, 0, traffic, mode);
  while (is_working(epoch)) epoch.turn(now_ns() < end_of_flood_ns);
}

/// Notes what was pushed to other hosts and what sockets carried, which shows that frames packed.
void packed(Round& round) {
  constexpr std::array<std::size_t, 4> sizes{16, 24, 61, 200};
  relay::ByteConveyor& conveyor = round.conveyors[0];
  EpochPlan plan = EpochPlan::draw(mix(round.key, 0), Mode::flood, round.job.size(), 1);
  plan.item_bytes = sizes[mix(round.key, 1) % sizes.size()];
  plan.packs = true;
  const Word wire_bytes_before = conveyor.statistics().wire_bytes;
  const Word end_of_flood_ns = draw_end_of_flood_ns(round);
  const Ledger ledger = round.open_ledger(0);
  Epoch epoch{conveyor, plan, ledger, round.diary};
  while (is_working(epoch)) epoch.turn(now_ns() < end_of_flood_ns);
  if (epoch.status() != relay::Status::done) return;

  Word far_items = 0;
  for (relay::Rank target = 0; target < round.job.size(); ++target) {
    const bool is_far = round.job.node_of(target) != round.job.node_of(round.job.rank());
    if (is_far) far_items += ledger.accepted[target];
  }
  round.diary.note(fmt::format("packed {} {}", far_items * plan.item_bytes,
                               conveyor.statistics().wire_bytes - wire_bytes_before));
}

/// P7: the first conveyor must finish even while some processes neglect the second.
void two_conveyors(Round& round) {
  Epoch first = begin(round, 0, Traffic::hot, Mode::mixed);
  Epoch second = begin(round, 1, Traffic::uniform, Mode::mixed);
  const bool neglects = mix(round.key, round.job.rank()) % 4 == 0;
  while (is_working(first) || is_working(second)) {
    first.turn(false);
    if (!neglects || !is_working(first)) second.turn(false);
  }
}

/// P3: one process is slow to take its items, and nobody may be done before it has.
void straggler(Round& round) {
  Epoch epoch = begin(round, 0, Traffic::uniform, Mode::brief);
  for (int turn = 0; is_working(epoch); ++turn) {
    if (turn < 3 && is_singled_out(round)) std::this_thread::sleep_for(straggle);
    epoch.turn(false);
  }
}

/// P6: one process dies the moment it hears `done`, which it may be the first to know.
void death_at_done(Round& round) {
  plain<Traffic::uniform, Mode::brief>(round);
  if (!is_singled_out(round) || round.conveyors[0].failure()) return;
  round.diary.close_ledgers(round.job);
  round.diary.note("dying");
  std::raise(SIGKILL);
}

template <Mode mode>
void containers(Round& round) {
  if (!round.containers) {
    // All send large parcels to one hot target. One at a time is the harder case, but it can take a
    // large job minutes, so most generations get more room.
    const Word ample_parcels = mix(round.key, 9) % 4 == 0 ? 0 : round.job.size() / 16;
    const Word parcels = std::max(least_assembly_parcels, ample_parcels);
    round.containers = make_containers(round.job, round.key, parcels, round.diary);
  }
  const Word end_ns = draw_end_of_flood_ns(round);
  const auto floods = [&] { return mode == Mode::flood && now_ns() < end_ns; };
  round.containers->run_phase(round.number, mode, floods);
}

struct Kind {
  void (*run)(Round&);
  Word weight;
};

constexpr Kind kinds[] = {
    {plain<Traffic::uniform>, 12},
    {plain<Traffic::hot>, 12},
    {plain<Traffic::sink>, 8},
    {plain<Traffic::token>, 3},
    {plain<Traffic::chain>, 8},
    {plain<Traffic::uniform, Mode::brief>, 12},
    {plain<Traffic::uniform, Mode::flood>, 10},
    {plain<Traffic::hot, Mode::flood>, 10},
    {packed, 12},
    {two_conveyors, 8},
    {straggler, 6},
    {death_at_done, 1},
    {containers<Mode::mixed>, 4},
    {containers<Mode::flood>, 2},
};

}  // namespace

void run_drawn_phase(Round& round) {
  Word total = 0;
  for (const Kind& kind : kinds) total += kind.weight;
  Word draw = round.key % total;
  for (const Kind& kind : kinds) {
    if (draw < kind.weight) return kind.run(round);
    draw -= kind.weight;
  }
}

}  // namespace audit::soak
