#include "state/stop_reports.hpp"

#include <algorithm>
#include <chrono>
#include <iterator>
#include <utility>

#include "os/text.hpp"
#include "relay/base/error.hpp"

namespace relay::state {
namespace {

void sum_up_times(std::span<const StopReport> by_rank, std::uint64_t slices_left, Standing& all) {
  StopReport sum;
  std::vector<Duration> snapshot_costs;
  // The last to stop has waited only for the links to drain.
  Duration draining = Duration::max();
  for (const StopReport& report : by_rank) {
    sum.made += report.made;
    sum.making += report.making;
    sum.finishing += report.finishing;
    sum.steady_work += report.steady_work;
    draining = std::min(draining, report.finishing);
    // The last to come to that commit has waited for nobody.
    all.likely_cost = std::min(all.likely_cost, report.likely_cost);
    snapshot_costs.push_back(report.snapshot_cost);
  }
  all.work = (sum.making + sum.finishing) / std::ssize(by_rank);
  if (sum.made > 0) {
    const double share = static_cast<double>(slices_left) / static_cast<double>(sum.made);
    // It only matters if it is short, and must not overflow.
    all.work_left = std::chrono::duration_cast<Duration>(all.work * std::min(share, 100.0));
  }
  // What is more than a slice is uneven work, for which the phase's end would have waited.
  const Duration slice =
      sum.making / std::max(static_cast<Duration::rep>(sum.made), Duration::rep{1});
  const Duration finishing = sum.finishing / std::ssize(by_rank);
  // While full buffers drain at the links' rate, no time is lost.
  all.waiting = std::clamp(all.work - sum.steady_work / std::ssize(by_rank),
                           std::min(finishing, slice), std::min(finishing, draining + slice));
  // Before any slice, those that finish the phase's epoch count too.
  const int epochs_of_a_stop = sum.made > 0 ? 3 : 5;
  all.waiting += by_rank.front().latency * epochs_of_a_stop;
  // A trial is so short that a few are bound to have lost their cores in it.
  const auto middle = snapshot_costs.begin() + (std::ssize(snapshot_costs) - 1) / 2;
  std::ranges::nth_element(snapshot_costs, middle);
  all.snapshot_cost = *middle;
}

}  // namespace

Standing sum_up(std::span<const StopReport> by_rank, std::span<const Rank> makers,
                HalfDone at_last_stop) {
  Standing all{by_rank.front().commit_interval, by_rank.front().notice_wait};
  all.witness = at_last_stop.witness;
  all.setting = by_rank.front().setting;
  std::uint64_t changed_before_last_time = 0;
  for (Rank rank = 0; rank < std::ssize(by_rank); ++rank) {
    const StopReport& report = by_rank[rank];
    if (report.container != at_last_stop.container || report.slices != at_last_stop.slices) {
      throw MisuseError(concat("run_resumable: rank ", rank,
                               " made another call. All processes must give the same container, "
                               "and the same number of slices"));
    }
    all.losses.learn_from(report.losses);
    all.bytes = std::max(all.bytes, report.bytes);
    all.forbids_commits |= report.forbids_commits;
    all.forbids_snapshots |= report.forbids_snapshots;
    all.has_notice |= report.has_seen_notice;
    all.age_of_notice = std::max(all.age_of_notice, report.age_of_notice);
    all.has_leavers |= report.is_leaving;
    all.tally += report.tally;
    if (report.witness.updates > 0) all.witness = report.witness;
    all.changed_before |= report.changed_before;
    changed_before_last_time |= report.changed_before_last_time;
    if (report.is_far_behind) all.stragglers.push_back(rank);
    if (report.snapshot <= all.snapshot || report.setting_of_snapshot != all.setting) continue;
    all.snapshot = report.snapshot;
    all.holder = rank;
  }
  if ((changed_before_last_time & ~all.changed_before) != 0) {
    throw MisuseError(
        "run_resumable: before the loss, a container or value had changed between the last commit "
        "and this "
        "call, and this attempt has not made that change again. What follows a call belongs to the "
        "next phase. Make it just before that phase's call, or commit it in a phase of its own");
  }
  if (std::ranges::all_of(by_rank, &StopReport::has_digest)) {
    all.digest = 0;
    for (const StopReport& report : by_rank) *all.digest += report.digest;
  }
  std::vector<std::uint64_t> made_by_place;
  for (const Rank rank : makers) made_by_place.push_back(by_rank[rank].made);
  at_last_stop.add_finished(made_by_place);
  sum_up_times(by_rank, at_last_stop.slices_left(), all);
  all.finished = std::move(at_last_stop.finished);
  return all;
}

}  // namespace relay::state
