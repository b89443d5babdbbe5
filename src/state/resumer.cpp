#include "state/resumer.hpp"

#include <algorithm>
#include <array>
#include <chrono>
#include <optional>
#include <thread>
#include <utility>

#include "os/log.hpp"
#include "os/text.hpp"
#include "state/old_attempts.hpp"
#include "state/progress_watch.hpp"

namespace relay::state {

using detail::decode;
using detail::encode;

namespace {

/// An agent gathers notices for half a second, and may be slow on a busy host.
constexpr std::chrono::seconds longest_wait_for_a_hand_over{3};

constexpr std::chrono::milliseconds least_work_for_a_digest{500};

std::int64_t milliseconds_of(Duration time) {
  return time / std::chrono::milliseconds{1};
}

}  // namespace

Keeper::Resumer::Resumer(Job& job, Store& store, Exchange& exchange, Contents& contents,
                         Committer& committer, CommitForecast& forecast, bool& is_notice_stale,
                         SliceLog& slices)
    : job_access_{job},
      job_(job),
      store_(store),
      exchange_(exchange),
      contents_(contents),
      committer_(committer),
      forecast_(forecast),
      is_notice_stale_(is_notice_stale),
      slices_(slices),
      feed_(slices.feed()),
      half_done_(slices.half_done()),
      snapshots_(job, store, exchange, contents, committer, feed_),
      makers_(contents.makers().begin(), contents.makers().end()) {}

Keeper::Resumer::~Resumer() {
  job_access_.progress().end_slices();
  store_.losses.add_work(Clock::now() - counted_until_);
}

void Keeper::Resumer::tell(const auto&... words) const {
  if (job_.rank() != 0) return;
  os::log(os::LogLevel::info, "run_resumable, with ", half_done_.slices - half_done_.slices_left(),
          " of ", half_done_.slices, " slices finished, ", words...);
}

void Keeper::Resumer::note_failure() {
  const std::optional<Failure> failure = job_.failure();
  if (job_access_.has_seen_leavers_off() || (failure && failure->reason == Reason::regrouping))
    return;
  const Time now = Clock::now();
  store_.losses.add_work(now - std::exchange(counted_until_, now));
  store_.losses.note_loss();
}

void Keeper::Resumer::run(Duration likely_cost, const std::function<void()>& commit_phase) {
  try {
    run_to_the_end(likely_cost, commit_phase);
  } catch (const EpochFailed&) {
    note_failure();
    throw;
  }
}

void Keeper::Resumer::run_to_the_end(Duration likely_cost,
                                     const std::function<void()>& commit_phase) {
  Standing standing = begin(likely_cost);
  if (!half_done_.attempts.empty()) {
    make_what_attempts_lack(half_done_.attempts, contents_.receipts(), feed_, place(),
                            contents_.updates(), exchange_);
    return commit_phase();
  }
  CommitPace pace{{standing.commit_interval, standing.likely_cost, may_take_snapshots_,
                   !store_.options.directory.empty(), standing.notice_wait, standing.waiting},
                  standing.losses};
  heed_notice_after(standing);
  replay_if_possible(standing, pace);
  job_access_.progress().begin_slices(half_done_.slices,
                                      half_done_.slices - half_done_.slices_left(), job_.size());
  while (half_done_.slices_left() > 0) {
    standing = compare_notes(make_slices(pace));
    const bool has_notice = heeds_notice_ && standing.has_notice;
    pace.note_stop({standing.work, standing.waiting, standing.snapshot_cost, standing.work_left,
                    standing.losses, has_notice, standing.age_of_notice});
    if (half_done_.slices_left() == 0) break;
    if (may_commit_) save_if_due(pace, CommitCost::parts_of(standing.bytes));
    if (committer_.has_leavers() || (has_notice && !pace.is_end_worth_awaiting()))
      let_leavers_go(committer_.has_leavers() || standing.has_leavers);
    heed_notice_after(standing);
  }
  commit_by(commit_phase, pace);
}

Standing Keeper::Resumer::begin(Duration likely_cost) {
  StopReport first{.likely_cost = likely_cost,
                   .forbids_snapshots = !feed_.may_be_replayed || store_.has_failed_replay ||
                                        store_.phase_of_dear_replay == committer_.phases() ||
                                        !contents_.later().can_be_restored()};
  if (const StopMark* const mark = snapshots_.offer(half_done_)) {
    first.snapshot = mark->id;
    first.setting_of_snapshot = mark->half_done.setting;
  }
  slices_.describe_call(first);
  unkept_at_start_ = digest_of_unkept();
  Standing standing = compare_notes(first);
  slices_.take_up_slices(standing);
  return standing;
}

/// A notice is heeded once. One that outlasts that may never be followed by a hand-over.
void Keeper::Resumer::heed_notice_after(const Standing& standing) {
  is_notice_stale_ = is_notice_stale_ && standing.has_notice;
  heeds_notice_ = may_commit_ && !is_notice_stale_ && standing.notice_wait > Duration{};
  if (!is_notice_stale_)
    heeds_notice_ ? forecast_.expect_soon() : forecast_.expect_at_end_of_phase();
}

void Keeper::Resumer::replay_if_possible(const Standing& standing, CommitPace& pace) {
  if (!may_take_snapshots_ || standing.snapshot == StopMark::Id{}) return snapshots_.drop();
  const auto check = [this](const WitnessSlice& witness) {
    try {
      if (witness != half_done_.witness) slices_.check_witness(witness);
    } catch (const SliceLog::WitnessVerdict&) {
      snapshots_.drop();
      throw Snapshotter::ReplayDiffers{};
    }
  };
  const auto [mark, time] =
      snapshots_.replay(half_done_, standing.snapshot, standing.holder, check);
  slices_.go_on_from(mark.half_done);
  tell("is back at its snapshot after ", milliseconds_of(time), " ms");
  pace.go_on_from(mark.pace, time);
}

/// A commit of slices has none of this, nor what the phase does to the values. So a slice that
/// changes any must be made again after a loss.
std::uint64_t Keeper::Resumer::digest_of_unkept() const {
  return contents_.digest_of_values() + contents_.updates().digest_of_unkept();
}

std::uint64_t Keeper::Resumer::place() const {
  return std::ranges::find(makers_, job_.rank()) - makers_.begin();
}

StopReport Keeper::Resumer::make_slices(const CommitPace& pace) {
  StopReport report;
  if (pace.was_replay_dear()) {
    look_back(report);
    return report;
  }
  const Time began = Clock::now();
  const std::uint64_t left = half_done_.slices_left();
  const std::uint64_t places = job_.size();
  const std::uint64_t first = place();
  const std::uint64_t share = left / places + (first < left % places ? 1 : 0);
  // Without it, no process has a second slice.
  std::optional<ProgressWatch> watch;
  if (left > places)
    watch.emplace(exchange_, contents_.updates().each_turn_, pace, left / places, may_commit_);
  // Slice 0 begins alike however the input is cut, so the witness is the last of the first round.
  const bool makes_witness = watch && may_commit_ && slices_.wants_witness() && first + 1 == places;
  SlicesLeft unfinished{half_done_};
  while (report.made < share && !job_.failure()) {
    const std::uint64_t next = unfinished.at(first + report.made * places);
    if (makes_witness && report.witness.updates == 0) {
      report.witness = slices_.make_as_witness(next);
    } else {
      feed_.make_slice(next, {});
    }
    report.making = Clock::now() - began;
    ++report.made;
    job_access_.progress().note_slices(half_done_.slices - left, report.made);
    if (!watch) break;
    watch->note_progress(report.made, report.made == share);
    if (report.made == share) break;
    report.is_far_behind = watch->gives_up_share(share - report.made);
    if (report.is_far_behind || watch->is_time_to_stop()) break;
    if (!heeds_notice_ || !job_access_.is_any_host_leaving()) continue;
    const Duration slice = report.making / static_cast<Duration::rep>(report.made);
    const Duration own_rest = slice * static_cast<Duration::rep>(share - report.made);
    if (!pace.is_end_worth_awaiting(own_rest, job_access_.age_of_notice())) break;
  }
  if (contents_.updates().finish() == Status::failed) throw EpochFailed{};
  if (watch) watch->finish();
  report.steady_work =
      watch ? watch->slice_time() * static_cast<Duration::rep>(report.made) : report.making;
  report.finishing = Clock::now() - began - report.making;
  look_back(report);
  return report;
}

/// A replay makes the slices in another order, so its digest would differ.
bool Keeper::Resumer::has_order_dependent_updates() const {
  return std::ranges::any_of(contents_.containers(), [this](std::size_t container) {
    const detail::KeptPart& part = *contents_.parts()[container];
    return committer_.has_sent_updates(container) &&
           part.stored_type().operation == detail::stored_name_of<Append>();
  });
}

void Keeper::Resumer::look_back(StopReport& report) {
  if (may_commit_) {
    report.forbids_commits =
        store_.phase_without_room == committer_.phases() || digest_of_unkept() != unkept_at_start_;
  }
  for (const std::size_t container : contents_.containers())
    report.bytes += contents_.parts()[container]->plain_bytes();
  report.forbids_snapshots = may_take_snapshots_ && has_order_dependent_updates();
  if (!may_take_snapshots_ || report.forbids_snapshots) return;
  report.snapshot_cost = snapshots_.try_cost();
  // So much work will be guarded by a snapshot, which then needs no epoch of its own.
  report.has_digest = report.making + report.finishing >= least_work_for_a_digest;
  if (report.has_digest) report.digest = contents_.digest();
}

Standing Keeper::Resumer::compare_notes(StopReport own) {
  const Time now = Clock::now();
  store_.losses.add_work(now - std::exchange(counted_until_, now));
  slices_.add_to(own);
  own.commit_interval = store_.options.commit_interval;
  own.notice_wait = forecast_.notice_wait();
  own.latency = exchange_.latency();
  own.losses = store_.losses;
  own.has_seen_notice = job_access_.is_any_host_leaving();
  own.age_of_notice = job_access_.age_of_notice();
  own.is_leaving = job_access_.leaves_at_commit();
  auto standing = decode<Standing>(
      exchange_.consult(MergedReports{encode(own)}, [this](const MergedReports& all) {
        return encode(sum_up(all.by_rank<StopReport>(), makers_, half_done_));
      }));

  slices_.note_stop(standing);
  job_access_.progress().note_slices(half_done_.slices - half_done_.slices_left(), 0);
  snapshots_.note_stop(standing.digest);
  store_.losses.learn_from(standing.losses);
  if (own.made > 0) {
    tell("stops after ", milliseconds_of(standing.work), " ms, which costs about ",
         milliseconds_of(standing.waiting), " ms");
  }
  if (standing.forbids_commits && std::exchange(may_commit_, false)) {
    tell(
        "commits only at its end, since a process lacks the room, a container has changed before "
        "the call, or in it something that the State does not keep");
  }
  may_take_snapshots_ = may_take_snapshots_ && may_commit_ && !standing.forbids_snapshots;
  if (!standing.stragglers.empty()) {
    tell("deals again, since ", standing.stragglers.size(), " process(es) are far behind, as on ",
         job_.host_of(standing.stragglers.front()));
  }
  // So they get none of the last few.
  std::stable_partition(makers_.begin(), makers_.end(), [&](Rank rank) {
    return !std::ranges::binary_search(standing.stragglers, rank);
  });
  return standing;
}

void Keeper::Resumer::save_if_due(CommitPace& pace, int trial_parts) {
  const bool follows_dear_replay = pace.was_replay_dear();
  if (pace.wants_a_trial()) pace.note_trial(try_cost_of_a_commit(trial_parts));
  const CommitPace before = pace;
  const CommitPace::Saving saving = pace.choose();
  const Time began = Clock::now();
  if (saving == CommitPace::Saving::commit) {
    commit_by([this] { committer_.commit_slices(half_done_); }, before);
    cost_.note_commit(Clock::now() - began);
    if (follows_dear_replay) store_.phase_of_dear_replay = committer_.phases();
  } else if (saving == CommitPace::Saving::snapshot) {
    snapshots_.take(snapshots_.mark(half_done_, pace));
  }
  constexpr std::array names{"nothing", "a snapshot", "a commit"};
  tell("saves ", names.at(static_cast<std::size_t>(saving)), " in ",
       milliseconds_of(Clock::now() - began), " ms. A commit takes about ",
       milliseconds_of(pace.figures().commit_cost), " ms, and the next stop is in ",
       milliseconds_of(pace.time_to_next_stop()), " ms");
}

/// A commit needs the snapshot's memory. It leaves the containers as they are, so if it fails,
/// there is still time to take one.
void Keeper::Resumer::commit_by(const std::function<void()>& commit, const CommitPace& pace) {
  std::optional<StopMark> mark;
  if (may_take_snapshots_ && pace.is_commit_worth_guarding())
    mark = snapshots_.mark(half_done_, pace);
  snapshots_.drop();
  try {
    commit();
  } catch (const EpochFailed&) {
    if (mark) snapshots_.take(*mark);
    throw;
  }
}

/// A table that grows costs more each time, so the last commit says little.
Duration Keeper::Resumer::try_cost_of_a_commit(int parts) {
  const Time began = Clock::now();
  const int copies = copies_in(store_.options);
  exchange_.begin(Exchange::large_cell_bytes, [](Rank, std::uint64_t, const Bytes&) {});
  for (std::size_t container = 0; container < contents_.parts().size(); ++container) {
    Bytes sample;
    contents_.parts()[container]->save(job_.rank() % parts, parts, sample);
    sample.resize(
        static_cast<std::size_t>(static_cast<double>(sample.size()) * share_changed(container)));
    std::vector<Message> messages;
    for (std::int64_t copy = 1; copy <= std::min(copies, job_.size() - 1); ++copy) {
      const std::int64_t distance = std::max(copy, job_.size() * copy / (copies + 1));
      messages.push_back({static_cast<Rank>((job_.rank() + distance) % job_.size()), 0, sample});
    }
    exchange_.send_sparse(messages);
  }
  exchange_.finish();
  cost_.note_trial(Clock::now() - began, exchange_.latency(), parts);
  return decode<Duration>(exchange_.broadcast(encode(cost_.expected())));
}

/// A guess at how much of a part the next commit has. A process gets about what it sends.
double Keeper::Resumer::share_changed(std::size_t container) const {
  const HeldCommit& last = *committer_.last();
  const detail::KeptPart& part = *contents_.parts()[container];
  const std::uint64_t entries = part.entries();
  if (last.manifest.is_sequel() || entries == 0 || container >= last.entries.size()) return 1;
  const std::uint64_t sent = part.updates_sent() - committer_.sent_at_last_commit(container);
  const std::uint64_t added = entries - std::min(entries, last.entries[container]);
  return std::min(static_cast<double>(std::max(sent, added)) / static_cast<double>(entries), 1.0);
}

void Keeper::Resumer::let_leavers_go(bool has_leavers) {
  if (has_leavers) committer_.see_leavers_off();
  // The agent now fails the generation, or gives the notice up. A slice would only delay that.
  is_notice_stale_ = true;
  forecast_.expect_none();
  const Time given_up_at = Clock::now() + longest_wait_for_a_hand_over;
  while (!job_.failure() && job_access_.is_any_host_leaving() && Clock::now() < given_up_at)
    std::this_thread::sleep_for(std::chrono::milliseconds{1});
}

}  // namespace relay::state
