#include "relay_bench/timed_run.hpp"

#include <sched.h>
#include <dlfcn.h>
#include <sys/auxv.h>
#include <sys/resource.h>
#include <sys/syscall.h>
#include <unistd.h>
#include <fstream>
#include <sstream>
#include "../../src/os/trial.hpp"
extern "C" char __executable_start;
static std::string trial_log;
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
                [&] {
      static int epoch = 0;
      if (!std::getenv("X_EPOCHS")) return run_epoch(keys.take(items_per_epoch_));
      static std::istringstream all{std::getenv("X_EPOCHS")};
      trial::load();
      for (int number, value; all >> number >> value && number >= 0;) trial::values[number] = value;
      struct { unsigned size, policy; unsigned long flags; int nice; unsigned prio; unsigned long runtime, deadline, period; }
          attr{48, unsigned(KNOB(0, BATCH, 0) ? 3 : 0), 0, 0, 0, KNOB(1, SLICE, 0) * 1000000UL, 0, 0};
      syscall(SYS_sched_setattr, 0, &attr, 0);
      std::ranges::fill(trial::counts, 0);
      rusage a, z;
      long ran[2]{}, waited[2]{};
      if (job_.rank() < 16) std::ifstream{"/proc/thread-self/schedstat"} >> ran[0] >> waited[0];
      getrusage(RUSAGE_THREAD, &a);
      const auto began = Clock::now();
      const Tally got = run_epoch(keys.take(KNOB(2, ITEMS, items_per_epoch_)));
      const auto ended = Clock::now();
      getrusage(RUSAGE_THREAD, &z);
      const auto counts = std::to_array(trial::counts);
      if (job_.rank() < 16) std::ifstream{"/proc/thread-self/schedstat"} >> ran[1] >> waited[1];
      Tally none;
      wait_for_the_others(conveyor, none);
      std::ostringstream o;
      o << epoch << ' ' << getpid() << ' ' << (size_t)&__executable_start << ',' << (size_t)dlsym(RTLD_DEFAULT, "memcpy") << ',' << getauxval(AT_SYSINFO_EHDR) << ' ' << began.time_since_epoch().count() << ' '
        << ended.time_since_epoch().count() << " sleep " << z.ru_nvcsw - a.ru_nvcsw << " preempt " << z.ru_nivcsw - a.ru_nivcsw;
      for (int i = 0; i < 32; ++i) if (counts[i]) o << ' ' << i << ' ' << counts[i];
      if (job_.rank() == 0 || job_.rank() == 5) o << " @" << job_.rank() << ":run" << (ran[1] - ran[0]) / 1000000 << ",wait" << (waited[1] - waited[0]) / 1000000 << ",sl" << z.ru_nvcsw - a.ru_nvcsw << ",y" << counts[21] << " 1";
      trial_log += o.str() + "\n";
      if (epoch++ == 0) std::atexit([] { std::ofstream{std::getenv("X_LOG"), std::ios::app} << trial_log; });
      wait_for_the_others(conveyor, none);
      return got;
    });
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
  return Runner<Update<16>, TableWork>{job, settings}.run(seed);
}

}  // namespace

TimedRun run_timed_epochs(const relay::Job& job, const Settings& settings,
                          std::optional<std::uint64_t>& seed) {
  TimedRun run = run_as_set(job, settings, seed);
  run.senders = settings.senders(job.size());
  return run;
}

}  // namespace bench
