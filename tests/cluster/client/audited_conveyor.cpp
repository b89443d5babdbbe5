#include "audited_conveyor.hpp"

#include <stdexcept>

#include "os/text.hpp"

namespace cluster {
namespace {

// A fast process starts on the next epoch while a slow one still reads this one's counts. It can't
// get any further, so two sets are enough.
constexpr std::size_t epochs_on_board = 2;
constexpr std::size_t sides = 2;

}  // namespace

AuditedConveyor::AuditedConveyor(const relay::Job& job, const relay::ConveyorOptions& options)
    : rank_(job.rank()),
      size_(job.size()),
      board_(job, epochs_on_board * sides * size_ * size_),
      conveyor_(job, options) {}

void AuditedConveyor::begin(relay::Ending ending) {
  ++epoch_;
  for (Counter& count : counts(pushes, rank_)) count = 0;
  for (Counter& count : counts(pulls, rank_)) count = 0;
  conveyor_.begin(ending);
}

bool AuditedConveyor::push(relay::Rank target, std::uint32_t payload) {
  Counter& count = counts(pushes, rank_)[target];
  const Note note{.sender = static_cast<std::uint16_t>(rank_),
                  .target = static_cast<std::uint16_t>(target),
                  .epoch = epoch_,
                  .number = static_cast<std::uint32_t>(count),
                  .payload = payload};
  if (!conveyor_.push(target, note)) return false;
  ++count;
  return true;
}

std::optional<Note> AuditedConveyor::pull() {
  const auto arrival = conveyor_.pull();
  if (!arrival) return std::nullopt;
  const Note& note = arrival->item;
  if (note.sender != arrival->from || note.target != rank_ || note.epoch != epoch_) {
    throw std::runtime_error(relay::concat("P1: in epoch ", epoch_, " rank ", arrival->from,
                                           " is said to have sent me an item from ", note.sender,
                                           " to ", note.target, " of epoch ", note.epoch));
  }
  if (const std::uint64_t due = counts(pulls, rank_)[note.sender]++; note.number != due) {
    throw std::runtime_error(relay::concat("P2: item ", note.number, " from rank ", note.sender,
                                           " came when item ", due, " was due"));
  }
  return note;
}

void AuditedConveyor::unpull(const Note& note) {
  conveyor_.unpull();
  --counts(pulls, rank_)[note.sender];
}

bool AuditedConveyor::working(bool no_more_pushes) {
  if (still_working(conveyor_, no_more_pushes)) return true;
  check_all_pulled();
  return false;
}

std::uint64_t AuditedConveyor::push_some(Targets& targets, std::uint64_t limit) {
  std::uint64_t pushed = 0;
  for (; pushed < limit && push(targets.front()); ++pushed) targets.pop();
  return pushed;
}

std::uint64_t AuditedConveyor::pull_some(std::uint64_t limit) {
  std::uint64_t pulled = 0;
  while (pulled < limit && pull()) ++pulled;
  return pulled;
}

void AuditedConveyor::finish_epoch(Targets& targets, std::uint64_t items) {
  while (working(items == 0)) {
    items -= push_some(targets, items);
    pull_some();
  }
}

void AuditedConveyor::fill_every_buffer(Milestone& full) {
  constexpr std::chrono::milliseconds standstill{300};
  Timer timer{standstill};
  std::uint64_t seen = 0;
  while (!full.is_reached_by_all()) {
    if (!working(false)) throw std::runtime_error("P3: done before this process had closed");
    // Once all have seen the standstill, some start to pull, and a push may never be refused again.
    for (bool accepted = true; accepted && !full.is_reached_by_all();) {
      accepted = false;
      for (relay::Rank target = 0; target < size_; ++target) accepted |= push(target);
    }
    if (const std::uint64_t pushed = pushed_by_all(); pushed != seen) {
      seen = pushed;
      timer = Timer{standstill};
    } else if (timer.has_run_out()) {
      full.reach();
    }
  }
}

std::uint64_t AuditedConveyor::pushed_by_all() const {
  return total(pushes);
}

std::uint64_t AuditedConveyor::pulled_by_all() const {
  return total(pulls);
}

std::uint64_t AuditedConveyor::pushed_to(relay::Rank target) const {
  std::uint64_t sum = 0;
  for (relay::Rank sender = 0; sender < size_; ++sender) sum += counts(pushes, sender)[target];
  return sum;
}

std::span<Counter> AuditedConveyor::counts(Side side, relay::Rank process) const {
  const std::size_t row = (epoch_ % epochs_on_board * sides + side) * size_ + process;
  return board_.counters().subspan(row * size_, size_);
}

std::uint64_t AuditedConveyor::total(Side side) const {
  std::uint64_t sum = 0;
  for (relay::Rank process = 0; process < size_; ++process) {
    for (const Counter& count : counts(side, process)) sum += count;
  }
  return sum;
}

void AuditedConveyor::check_all_pulled() const {
  for (relay::Rank sender = 0; sender < size_; ++sender) {
    for (relay::Rank target = 0; target < size_; ++target) {
      const std::uint64_t pushed = counts(pushes, sender)[target];
      const std::uint64_t pulled = counts(pulls, target)[sender];
      if (pushed == pulled) continue;
      throw std::runtime_error(relay::concat("P3: epoch ", epoch_, " is done, but rank ", target,
                                             " has pulled ", pulled, " of the ", pushed,
                                             " items from rank ", sender));
    }
  }
}

}  // namespace cluster
