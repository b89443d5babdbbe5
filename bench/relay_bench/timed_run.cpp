#include "relay_bench/timed_run.hpp"

#include <concepts>
#include <variant>

#include "relay/conveyor.hpp"
#include "relay_bench/closed_early.hpp"
#include "relay_bench/combined_epochs.hpp"
#include "relay_bench/epoch_loops.hpp"
#include "relay_bench/kmer_count.hpp"
#include "relay_bench/request_reply.hpp"
#include "relay_bench/run_steps.hpp"
#include "workload/patterns.hpp"
#include "workload/works.hpp"

namespace bench {
namespace {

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
    agree_on_seed(conveyor, settings_, seed);
    const KeyStream keys{*seed, job_.rank(), items_per_epoch_ * settings_.epochs};

    if constexpr (std::same_as<Item, CountedUpdate>) {
      std::visit([&](const auto& pattern) { time_combined(pattern, keys); }, pattern_);
    } else {
      std::visit([&](const auto& pattern) { time_plain(conveyor, pattern, keys); }, pattern_);
    }

    wait_for_the_others(conveyor, result_.got);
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
    time_epochs(conveyor, settings_, progress, result_,
                [&] { return run_epoch(keys.take(items_per_epoch_)); });
  }

  template <typename Pattern>
  void time_combined(const Pattern& pattern, KeyStream keys) {
    Progress progress{job_.rank() == 0, items_per_epoch_, settings_.epochs};
    CombinedEpochs combined{job_, settings_.conveyor, pattern, work_};
    combined.barrier();
    time_epochs(combined, settings_, progress, result_,
                [&] { return combined.run(keys.take(items_per_epoch_), progress); });
    combined.barrier();
  }

  template <typename Pattern>
  void replay(const Pattern& pattern, KeyStream keys) {
    Expectations expectations{job_.rank(), job_.size(), settings_.check_order};
    replay_in_parts(job_, keys,
                    [&](KeyStream part) { expectations.replay<Item, Work>(part, pattern); });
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

TimedRun run_as_set(const relay::Job& job, const Settings& settings,
                    std::optional<std::uint64_t>& seed) {
  if (settings.kmers > 0) return run_kmer_count(job, settings, seed);
  if (settings.batch > 0) return run_requests_and_replies(job, settings, seed);
  if (settings.close_early) return run_closed_early(job, settings, seed);
  if (settings.combine && settings.work == WorkKind::count) {
    return Runner<CountedUpdate, CountWork>{job, settings}.run(seed);
  }
  if (settings.combine) return Runner<CountedUpdate, TableWork>{job, settings}.run(seed);
  if (settings.values == Values::one) return Runner<KmerUpdate, TableWork>{job, settings}.run(seed);
  return visit_item_and_work(settings, [&]<typename Item, typename Work>() {
    return Runner<Item, Work>{job, settings}.run(seed);
  });
}

}  // namespace

TimedRun run_timed_epochs(const relay::Job& job, const Settings& settings,
                          std::optional<std::uint64_t>& seed) {
  TimedRun run = run_as_set(job, settings, seed);
  run.senders = settings.senders(job.size());
  return run;
}

}  // namespace bench
