#include "relay_bench/timed_run.hpp"

#include <concepts>
#include <random>
#include <variant>

#include "relay/conveyor.hpp"
#include "relay_bench/combined_epochs.hpp"
#include "relay_bench/epoch_loops.hpp"
#include "relay_bench/output.hpp"
#include "workload/patterns.hpp"
#include "workload/works.hpp"

namespace bench {
namespace {

/// Returns rank 0's seed. As `done` is global, this epoch is also the barrier before the clock.
template <typename Item>
std::uint64_t share_seed(relay::Conveyor<Item>& conveyor, std::uint64_t proposal) {
  const relay::Job& job = conveyor.job();
  relay::Rank uninformed = job.rank() == 0 ? job.size() : 0;
  std::uint64_t seed = proposal;
  Item message{};
  message.words[0] = proposal;
  conveyor.begin();
  while (still_working(conveyor, uninformed == 0)) {
    while (uninformed > 0 && conveyor.push(uninformed - 1, message)) --uninformed;
    while (auto arrival = conveyor.pull()) seed = arrival->item.words[0];
  }
  return seed;
}

template <typename Item, typename Work>
class Runner {
 public:
  Runner(const relay::Job& job, const Settings& settings)
      : job_(job),
        settings_(settings),
        pattern_(make_pattern(settings.pattern, job.size())),
        probes_(settings, job.size()),
        items_per_epoch_(job.rank() < settings.senders(job.size()) ? settings.items : 0) {}

  TimedRun run(std::optional<std::uint64_t>& seed) && {
    relay::Conveyor<Item> conveyor{job_, settings_.conveyor};
    if (job_.rank() == 0) {
      if (!seed) seed = std::random_device{}();
      print_heading(job_, settings_, *seed);
    }
    seed = share_seed(conveyor, seed.value_or(0));
    const KeyStream keys{*seed, job_.rank(), items_per_epoch_ * settings_.epochs};

    if constexpr (std::same_as<Item, CountedUpdate>) {
      std::visit([&](const auto& pattern) { time_combined(pattern, keys); }, pattern_);
    } else {
      std::visit([&](const auto& pattern) { time_plain(conveyor, pattern, keys); }, pattern_);
    }

    // Where processes share cores, an early start on verification would delay the others' `done`.
    conveyor.begin();
    while (still_working(conveyor, true)) {
      while (auto stray = conveyor.pull()) result_.got.note(stray->item.key());
    }

    result_.got.checksum = work_.checksum();
    result_.got.order = probes_.sealed_order();
    result_.waits = probes_.waits();
    std::visit([&](const auto& pattern) { replay(pattern, keys); }, pattern_);
    return std::move(result_);
  }

 private:
  template <typename Pattern>
  void time_plain(relay::Conveyor<Item>& conveyor, const Pattern& pattern, KeyStream keys) {
    Progress progress{job_.rank() == 0, items_per_epoch_, settings_.epochs};
    NoProbes no_probes;
    EpochLoops plain{conveyor, pattern, work_, no_probes, progress};
    EpochLoops probed{conveyor, pattern, work_, probes_, progress};
    const auto run_epoch = [&](KeyStream part) {
      if (settings_.lone) return probed.one_at_a_time(part);
      if (probes_.is_idle()) return settings_.spans ? plain.by_span(part) : plain.by_item(part);
      return settings_.spans ? probed.by_span(part) : probed.by_item(part);
    };
    time_epochs(conveyor, progress, keys, run_epoch);
  }

  template <typename Pattern>
  void time_combined(const Pattern& pattern, KeyStream keys) {
    Progress progress{job_.rank() == 0, items_per_epoch_, settings_.epochs};
    CombinedEpochs combined{job_, settings_.conveyor, pattern, work_};
    combined.barrier();
    time_epochs(combined, progress, keys,
                [&](KeyStream part) { return combined.run(part, progress); });
    combined.barrier();
  }

  void time_epochs(const auto& carrier, Progress& progress, KeyStream keys, auto run_epoch) {
    const std::uint64_t wire_bytes_before = carrier.statistics().wire_bytes;
    result_.first_push = Clock::now();
    for (std::uint64_t epoch = 0; epoch < settings_.epochs; ++epoch) {
      progress.begin_epoch();
      result_.got += run_epoch(keys.take(items_per_epoch_));
    }
    result_.last_done = Clock::now();
    result_.statistics = carrier.statistics();
    result_.statistics.wire_bytes -= wire_bytes_before;
  }

  /// In parts, so that a loss meanwhile is noticed as soon as it would be by advance().
  template <typename Pattern>
  void replay(const Pattern& pattern, KeyStream keys) {
    constexpr std::uint64_t part_items = 1 << 18;
    Expectations expectations{job_.rank(), job_.size(), settings_.check_order};
    while (!keys.empty()) {
      if (auto failure = job_.failure()) throw JobFailed(*failure);
      expectations.replay<Item, Work>(keys.take(part_items), pattern);
    }
    result_.sent = std::move(expectations).finish();
  }

  const relay::Job& job_;
  const Settings& settings_;
  AnyPattern pattern_;
  Work work_;
  Probes probes_;
  std::uint64_t items_per_epoch_;
  TimedRun result_;
};

}  // namespace

TimedRun run_timed_epochs(const relay::Job& job, const Settings& settings,
                          std::optional<std::uint64_t>& seed) {
  if (settings.combine && settings.work == WorkKind::count) {
    return Runner<CountedUpdate, CountWork>{job, settings}.run(seed);
  }
  if (settings.combine) return Runner<CountedUpdate, TableWork>{job, settings}.run(seed);
  if (settings.values == Values::one) return Runner<KmerUpdate, TableWork>{job, settings}.run(seed);
  return visit_item_and_work(settings, [&]<typename Item, typename Work>() {
    return Runner<Item, Work>{job, settings}.run(seed);
  });
}

}  // namespace bench
