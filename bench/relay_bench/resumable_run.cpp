#include "relay_bench/resumable_run.hpp"

#include <random>
#include <variant>

#include "common/job_failed.hpp"
#include "relay/state/state.hpp"
#include "relay/updates/array.hpp"
#include "relay_bench/output.hpp"
#include "workload/patterns.hpp"

namespace bench {
namespace {

constexpr std::uint64_t entries_per_process = 65536;
/// With fewer, a stop would wait long for those that have begun.
constexpr std::uint64_t slices_per_process = 16;

/// The low bits of an entry count the updates that were added to it.
constexpr std::uint64_t count_mask = (1 << 24) - 1;

/// Slice s is a piece of the stream of launch rank s % processes.
template <typename Pattern>
struct Slices {
  std::uint64_t count() const { return slices_per_process * processes; }

  /// Calls update(index, amount). Before any loss, an index is at the rank that the pattern says.
  [[gnu::flatten]] void make(std::uint64_t slice, auto update) const {
    const std::uint64_t length = (items + slices_per_process - 1) / slices_per_process;
    KeyStream stream{seed, static_cast<int>(slice % processes), items};
    stream.take(slice / processes * length);
    const Pattern targets = pattern;
    const std::uint64_t stride = processes;
    for (KeyStream keys = stream.take(length); !keys.empty(); keys.pop()) {
      const auto item = Update<16>::from_key(keys.front());
      update(item.key() % entries_per_process * stride + targets.owner(item.key()),
             (item.value() & ~count_mask) | 1);
    }
  }

  Pattern pattern;
  std::uint64_t seed;
  std::uint64_t processes;
  std::uint64_t items;
};

void require_done(relay::Status status, const relay::Job& job) {
  if (status == relay::Status::failed) throw JobFailed(job.failure().value());
}

bool has_newcomers(const relay::Job& job) {
  for (relay::Rank rank = 0; rank < job.size(); ++rank) {
    if (!job.previous_rank(rank)) return true;
  }
  return false;
}

void note(Tally& tally, std::uint64_t index, std::uint64_t amount) {
  tally.count += amount & count_mask;
  tally.checksum += weigh(index, amount);
}

}  // namespace

TimedRun ResumableRun::run(const relay::Job& job, const auto& slices) {
  // An index has bytes that would pack, and the main job's items have none.
  relay::UpdateOptions options{settings_.conveyor};
  options.conveyor.packing = false;
  options.keeps_owners = true;
  relay::Updates updates{job};
  relay::Array<std::uint64_t> table{updates, entries_per_process * slices.processes, options};
  relay::State state{checkpoints_, updates};
  require_done(state.restore(), job);

  const auto make = [](std::uint64_t slice, auto update, const auto& all) {
    all.make(slice, update);
  };
  if (state.phase() == 0) {
    if (!first_push_) first_push_ = Clock::now();
    require_done(state.run_resumable(table, relay::Phase{0}, slices.count(), make, slices), job);
    last_done_ = Clock::now();
  }
  TimedRun result{.first_push = first_push_.value_or(last_done_),
                  .last_done = last_done_,
                  .statistics = table.statistics(),
                  .senders = static_cast<int>(slices.processes),
                  .sent = std::vector<Tally>(job.size())};
  // Where processes share cores, an early start on verification would delay the others' `done`.
  require_done(updates.finish(), job);

  table.local().for_each(
      [&](std::uint64_t index, std::uint64_t sum) { note(result.got, index, sum); });
  for (std::uint64_t slice = job.rank(); slice < slices.count(); slice += job.size()) {
    if (auto failure = job.failure()) throw JobFailed(*failure);
    slices.make(slice, [&](std::uint64_t index, std::uint64_t amount) {
      note(result.sent[table.owner(index)], index, amount);
    });
  }
  return result;
}

TimedRun ResumableRun::attempt(const relay::Job& job, std::optional<std::uint64_t>& seed) {
  // Those that stay in the job agree on whether the last agreement was done (P6).
  is_agreed_ = is_agreed_ && !has_newcomers(job);
  if (!is_agreed_) launch_ = agree_on_launch(job);
  is_agreed_ = true;
  seed = launch_->seed;
  if (job.rank() == 0 && job.generation() == 0) print_heading(job, settings_, *seed);
  const auto run_with = [&]<typename Pattern>(const Pattern& pattern) {
    const auto processes = static_cast<std::uint64_t>(launch_->processes);
    return run(job, Slices<Pattern>{pattern, *seed, processes, settings_.items});
  };
  return std::visit(run_with, make_pattern(settings_.pattern, launch_->processes));
}

/// The array's size follows from it, so a newcomer must have it before the restore.
ResumableRun::Launch ResumableRun::agree_on_launch(const relay::Job& job) const {
  relay::Collectives all{job, settings_.conveyor};
  const relay::Rank own = launch_ ? job.rank() : job.size();
  const relay::Rank first_to_know = result_of(all, all.all_reduce(own, relay::Min{}));
  const Launch fresh{settings_.seed.value_or(std::random_device{}()), job.size()};
  return result_of(all, all.broadcast(launch_.value_or(fresh), first_to_know % job.size()));
}

}  // namespace bench
