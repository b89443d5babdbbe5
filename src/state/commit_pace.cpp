#include "state/commit_pace.hpp"

#include <algorithm>
#include <chrono>
#include <cmath>
#include <utility>

namespace relay::state {
namespace {

using Seconds = std::chrono::duration<double>;

/// Commits then add a sixteenth to a phase in which nothing fails.
constexpr int work_per_cost = 16;
/// One loss says little about the next, so after that they may add only a twelfth.
constexpr int work_per_cost_after_one_loss = 12;
/// A regroup takes about as long, so there is no use in saving less.
constexpr Duration least_work = std::chrono::seconds{1};
/// Long slices may well end together, and only a stop can show that.
constexpr Duration most_work_before_first_stop = std::chrono::minutes{5};
/// As measured on real machines: see journal/2023-the-pace-of-stops.md.
constexpr int nodes_that_idle_half_a_drain = 256;
/// The first stop commits after so many times the cost. Its snapshot may prove dear to replay.
constexpr int work_per_cost_of_a_first_commit = 10;
/// A commit has about so many, however little it saves.
constexpr int epochs_of_a_commit = 3;

/// A little early, or a cost that has risen a little would call for another stop.
bool is_due(Duration work, Duration between) {
  return work >= between * 3 / 4;
}

}  // namespace

void LossRate::note_loss() {
  // The processes of a host or a rack seldom all go at the same moment.
  const bool follows_closely = losses_ > 0 && since_last_ < before_last_ / 4;
  before_last_ = std::exchange(since_last_, {});
  if (!follows_closely) ++losses_;
}

void LossRate::learn_from(const LossRate& other) {
  if (other.losses_ > losses_) *this = other;
}

Duration LossRate::work_between_savings(Duration cost) const {
  const Duration calm = std::max<Duration>(cost * work_per_cost, least_work);
  if (losses_ == 0) return calm;
  const Duration between_losses = std::max(before_last_, since_last_);
  // Young's rule. It is for rare losses, and here the commit must also end before the next.
  const Seconds by_young{std::sqrt(2 * Seconds{cost}.count() * Seconds{between_losses}.count())};
  const Duration work =
      std::min({calm, std::chrono::duration_cast<Duration>(by_young), between_losses / 3});
  if (keep_coming()) return work;
  return std::max<Duration>({work, cost * work_per_cost_after_one_loss, least_work});
}

/// Too small a sample would pass in one burst, and show nothing of a link's rate.
int CommitCost::parts_of(std::uint64_t bytes) {
  constexpr std::uint64_t sample_bytes = 512 << 10;
  return static_cast<int>(std::clamp<std::uint64_t>(bytes / sample_bytes, 8, 32));
}

void CommitCost::note_trial(Duration time, Duration latency, int parts) {
  by_trial_ = std::max(time - latency, Duration{}) * parts + latency * epochs_of_a_commit;
}

void CommitCost::note_commit(Duration time) {
  of_commit_ = time;
  by_trial_at_commit_ = by_trial_;
}

Duration CommitCost::expected() const {
  return of_commit_ + std::max(by_trial_ - by_trial_at_commit_, Duration{});
}

CommitPace::CommitPace(const Terms& terms, const LossRate& losses)
    : terms_(terms),
      last_{.waiting = terms.likely_waiting,
            .snapshot_cost = terms.likely_cost / 8,
            .losses = losses},
      commit_cost_(terms.likely_cost) {}

CommitPace::Figures CommitPace::figures() const {
  return {uncommitted_, commit_cost_, last_.waiting, last_.snapshot_cost, last_.work_left};
}

void CommitPace::go_on_from(const Figures& figures, Duration replay_time) {
  was_replay_dear_ = !terms_.fixed_interval && replay_time > least_work &&
                     replay_time > figures.uncommitted / 2 && replay_time > figures.commit_cost * 2;
  terms_.can_take_snapshots = !was_replay_dear_;
  uncommitted_ = figures.uncommitted;
  commit_cost_ = figures.commit_cost;
  last_ = {{}, figures.waiting, figures.snapshot_cost, figures.work_left, last_.losses};
  has_stopped_ = true;
}

/// Beside snapshots, commits are rarer, so that both together add a fourteenth.
Duration CommitPace::between_commits(Duration waiting) const {
  if (terms_.fixed_interval) return *terms_.fixed_interval;
  return last_.losses.work_between_savings((commit_cost_ + waiting) * (takes_snapshots() ? 3 : 1));
}

Duration CommitPace::between_snapshots(Duration waiting) const {
  return last_.losses.work_between_savings((last_.snapshot_cost + waiting) * 5 / 4);
}

/// A snapshot does not spare the making of its slices, so it must be far cheaper than a commit.
bool CommitPace::takes_snapshots() const {
  const Duration of_commits_alone = terms_.fixed_interval.value_or(
      last_.losses.work_between_savings(commit_cost_ + last_.waiting));
  return terms_.can_take_snapshots && of_commits_alone > between_snapshots(last_.waiting) * 2;
}

/// A stop shortly before the phase's own commit would save little. The estimate may be wrong.
Duration CommitPace::time_to_next_commit() const {
  const Duration time = between_commits(last_.waiting) - uncommitted_;
  return !terms_.fixed_interval && last_.work_left < time * 3 / 2 ? time * 3 : time;
}

/// As many as the rest of the phase pays for cut it into equal parts.
Duration CommitPace::time_to_next_snapshot() const {
  const Duration between = between_snapshots(last_.waiting);
  if (last_.work_left == Duration::max()) return between - unsaved_;
  const Duration rest = unsaved_ + last_.work_left;
  // The first gains the most, and may add a thirteenth.
  const Duration allowance = has_stopped_ ? Duration{} : between / 3;
  const Duration::rep stops = (rest + allowance) / std::max(between, Duration{1});
  // The end may be further off than it seems.
  if (stops == 0) return between * 2 - unsaved_;
  return std::max(rest / (stops + 1), std::min(between, least_work)) - unsaved_;
}

Duration CommitPace::time_to_next_stop() const {
  Duration time = time_to_next_commit();
  if (takes_snapshots()) time = std::min(time, time_to_next_snapshot());
  // It was due, but the end was near.
  return time > Duration{} || terms_.fixed_interval ? std::max(time, Duration{}) : least_work;
}

bool CommitPace::needs_a_forecast() const {
  return !has_stopped_ && !terms_.fixed_interval && !last_.losses.keep_coming();
}

/// What it will save is not known yet, so it is placed as a snapshot that costs just the stop.
Duration CommitPace::work_before_first_stop(const Forecast& phase) const {
  const auto& [slice, share, buffered, nodes] = phase;
  CommitPace forecast = *this;
  // Processes that began together end their slices less than half of one apart.
  forecast.last_.waiting += slice / 3;
  // The more nodes, the more of what the buffers hold waits for a slow one while the rest are idle.
  forecast.last_.waiting += buffered * nodes / (nodes + nodes_that_idle_half_a_drain);
  forecast.last_.losses = {};
  forecast.last_.work_left = slice * static_cast<Duration::rep>(share);
  if (!terms_.can_take_snapshots) forecast.last_.snapshot_cost = commit_cost_;
  return std::min(forecast.time_to_next_snapshot(), most_work_before_first_stop);
}

bool CommitPace::pays_to_deal_again(const Lag& lag) const {
  if (lag.made == 0) return false;
  // A straggler speeds up as the others fall silent, and a single slice may have waited for a whole
  // buffer. So it goes by the better of its two paces.
  const Duration slice = std::min(lag.own_slice, lag.waited / static_cast<Duration::rep>(lag.made));
  const Seconds rest = Seconds{slice} * static_cast<double>(lag.left);
  // Another takes a slice's time for one, and may have to wait as long for its turn.
  const Duration making = lag.usual_slice * 2;
  if (lag.is_stop_certain) return rest > making;
  // The links also run dry, and fill again.
  const Duration price = making + std::max(last_.waiting * 2, least_work);
  // Among thousands, some pace is bound to be misjudged. So a short watch needs a wide margin.
  return rest > price + std::max(price - lag.waited, Duration{}) * 2;
}

void CommitPace::note_stop(const Stop& stop) {
  last_ = stop;
  is_first_stop_ = !std::exchange(has_stopped_, true);
  uncommitted_ += stop.work;
  unsaved_ += stop.work;
}

bool CommitPace::is_end_worth_awaiting(Duration left, Duration age_of_notice) const {
  if (terms_.fixed_interval || terms_.has_directory) return false;
  return left < commit_cost_ * work_per_cost &&
         age_of_notice + left + commit_cost_ < terms_.notice_wait;
}

bool CommitPace::wants_a_trial() const {
  if (terms_.fixed_interval) return false;
  const bool may_stop_again = last_.work_left > last_.losses.work_between_savings(last_.waiting);
  return last_.has_notice || (!has_had_trial_ && may_stop_again) || on_time() == Saving::commit;
}

void CommitPace::note_trial(Duration commit_cost) {
  commit_cost_ = commit_cost;
  has_had_trial_ = true;
}

/// All hosts may be leaving, and then only a directory keeps the work.
CommitPace::Saving CommitPace::on_notice() const {
  const bool will_do_with_a_snapshot = terms_.can_take_snapshots && !terms_.has_directory;
  if (terms_.fixed_interval || uncommitted_ > commit_cost_ * (will_do_with_a_snapshot ? 8 : 1))
    return Saving::commit;
  return terms_.can_take_snapshots && unsaved_ > last_.snapshot_cost ? Saving::snapshot
                                                                     : Saving::none;
}

/// The wait at this stop is over, whatever follows. So a snapshot may pay that was not planned.
CommitPace::Saving CommitPace::on_time() const {
  const bool is_end_near = !terms_.fixed_interval && last_.work_left < commit_cost_;
  const bool is_cheap = is_first_stop_ && !terms_.fixed_interval && uncommitted_ >= least_work &&
                        uncommitted_ >= commit_cost_ * work_per_cost_of_a_first_commit;
  if (was_replay_dear_) return Saving::commit;
  if ((is_cheap || is_due(uncommitted_, between_commits({}))) && !is_end_near)
    return Saving::commit;
  const bool pays = unsaved_ >= std::max<Duration>(last_.snapshot_cost * 8, least_work * 3 / 4) &&
                    last_.work_left > last_.snapshot_cost * 8;
  if (!terms_.can_take_snapshots || !pays) return Saving::none;
  const bool is_nearly_as_dear = has_had_trial_ && commit_cost_ <= last_.snapshot_cost * 2;
  return is_nearly_as_dear ? Saving::commit : Saving::snapshot;
}

CommitPace::Saving CommitPace::choose() {
  const Saving saving = last_.has_notice && !is_end_worth_awaiting() ? on_notice() : on_time();
  was_replay_dear_ = false;
  if (saving != Saving::none) unsaved_ = {};
  if (saving == Saving::commit) uncommitted_ = {};
  return saving;
}

bool CommitPace::is_commit_worth_guarding() const {
  return terms_.can_take_snapshots && uncommitted_ >= least_work;
}

}  // namespace relay::state
