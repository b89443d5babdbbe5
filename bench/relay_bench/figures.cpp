#include "relay_bench/figures.hpp"

#include <fmt/format.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <fstream>
#include <map>
#include <string>
#include <vector>

#include "common/exchange.hpp"
#include "relay_bench/output.hpp"

namespace bench {
namespace {

/// What each process tells rank 0.
struct Account {
  std::uint64_t clock_identity;
  Clock::time_point first_push;
  Clock::time_point last_done;
  std::uint64_t pulled;
  std::uint64_t withheld;
  std::uint64_t wire_bytes;
  std::uint64_t memory_bound_bytes;
  std::int32_t neighbours;
  std::int32_t is_right;
};

/// The same under --kmers.
struct TableAccount {
  std::uint64_t keys;
  std::uint64_t bytes;
};

/// Equal in processes whose clocks can be compared. Clones of a virtual machine share a boot id,
/// and unnamed hosts a name, so it takes both.
std::uint64_t clock_identity() {
  std::string boot_id;
  std::ifstream{"/proc/sys/kernel/random/boot_id"} >> boot_id;
  std::array<char, 256> host{};
  ::gethostname(host.data(), host.size() - 1);
  return std::hash<std::string>{}(boot_id + host.data());
}

/// For each clock, the time from the first push to the last `done` among those that read it.
std::vector<Seconds> durations_by_clock(const std::vector<Account>& accounts) {
  struct Interval {
    Clock::time_point start = Clock::time_point::max();
    Clock::time_point end = Clock::time_point::min();
  };
  std::map<std::uint64_t, Interval> intervals;
  for (const Account& account : accounts) {
    // A newcomer may have come after a resumed phase had ended.
    if (account.last_done == Clock::time_point{}) continue;
    Interval& interval = intervals[account.clock_identity];
    interval.start = std::min(interval.start, account.first_push);
    interval.end = std::max(interval.end, account.last_done);
  }
  std::vector<Seconds> durations;
  for (const auto& [clock, interval] : intervals) {
    durations.push_back(interval.end - interval.start);
  }
  return durations;
}

/// Whether every process was heard from and is right, and no update is missing from the total.
bool is_job_right(const std::vector<Account>& accounts, std::uint64_t pulled, std::uint64_t pushed,
                  int job_size) {
  for (const Account& account : accounts) pushed -= account.withheld;
  if (std::ssize(accounts) != job_size || pulled != pushed) {
    print_notice(fmt::format("verification failed: {} of {} processes account for {} of {} updates",
                             accounts.size(), job_size, pulled, pushed));
    return false;
  }
  return std::ranges::all_of(accounts, [](const Account& account) { return account.is_right; });
}

Figures add_up(const std::vector<Account>& accounts) {
  Figures figures;
  for (const Account& account : accounts) {
    figures.updates += account.pulled;
    figures.max_intake = std::max(figures.max_intake, account.pulled);
    figures.wire_bytes += account.wire_bytes;
    figures.max_bytes_per_process =
        std::max<std::size_t>(figures.max_bytes_per_process, account.memory_bound_bytes);
    figures.max_neighbours = std::max(figures.max_neighbours, account.neighbours);
  }
  for (const Seconds duration : durations_by_clock(accounts)) {
    figures.duration = std::max(figures.duration, duration);
  }
  return figures;
}

WaitHistogram gather_waits(relay::Collectives& all, const WaitHistogram& own) {
  std::vector<WaitHistogram::Bucket> buckets = own.buckets();
  std::erase_if(buckets, [](const WaitHistogram::Bucket& bucket) { return bucket.count == 0; });
  WaitHistogram waits;
  for (const auto& of_one_rank : result_of(all, all.gather(buckets))) {
    for (const WaitHistogram::Bucket& bucket : of_one_rank) waits.add(bucket);
  }
  return waits;
}

}  // namespace

bool got_exactly_its_items(const relay::Job& job, const Settings& settings, const TimedRun& run) {
  Exchange exchange{job, settings.conveyor};
  const Tally expected =
      exchange.scatter_and_add(run.sent, [](const Tally& tally) { return tally.count > 0; });
  auto mismatch = find_mismatch(run.got, expected);
  if (!mismatch && find_mismatch(run.replies, run.replies_due)) {
    mismatch = fmt::format("got {} replies, which are not those to its {} requests",
                           run.replies.count, run.replies_due.count);
  }
  if (mismatch) {
    print_notice(fmt::format("verification failed: rank {} on {} {}", job.launch_rank(job.rank()),
                             job.host_of(job.rank()), *mismatch));
  }
  return !mismatch;
}

Figures verify_and_add_up(relay::Collectives& all, const Settings& settings, const TimedRun& run,
                          bool is_right) {
  const relay::Job& job = all.job();
  const Account own{.clock_identity = clock_identity(),
                    .first_push = run.first_push,
                    .last_done = run.last_done,
                    .pulled = run.got.count,
                    .withheld = run.withheld,
                    .wire_bytes = run.statistics.wire_bytes,
                    .memory_bound_bytes = run.statistics.memory_bound_bytes,
                    .neighbours = run.statistics.neighbours,
                    .is_right = is_right};
  const std::vector<Account> accounts = result_of(all, all.gather(own));

  Figures figures = add_up(accounts);
  figures.first_push = run.first_push;
  figures.hops = run.statistics.hops;
  if (settings.kmers > 0) {
    const TableAccount own_table{run.table_keys, run.table_bytes};
    for (const TableAccount& table : result_of(all, all.gather(own_table))) {
      figures.table_keys += table.keys;
      figures.max_table_bytes = std::max(figures.max_table_bytes, table.bytes);
    }
  }
  if (settings.latency) {
    figures.waits = gather_waits(all, run.waits);
    if (durations_by_clock(accounts).size() > 1) {
      print_notice("no waits are shown: --latency needs one clock, so run it on one host");
      figures.waits = {};
    }
  }

  const std::uint64_t pushed = settings.items * settings.epochs * run.senders;
  const int verdict{job.rank() == 0 && is_job_right(accounts, figures.updates, pushed, job.size())};
  figures.verified = result_of(all, all.broadcast(verdict)) == 1 && own.is_right;
  return figures;
}

}  // namespace bench
