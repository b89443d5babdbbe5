#include "state/resumer.hpp"

#include <algorithm>
#include <chrono>
#include <optional>
#include <thread>
#include <tuple>
#include <utility>

#include "os/log.hpp"
#include "os/text.hpp"
#include "state/owners.hpp"
#include "state/straggler_watch.hpp"

namespace relay::state {

using detail::decode;
using detail::encode;

namespace {

constexpr std::chrono::seconds default_notice_wait{15};
/// An agent gathers notices for half a second, and may be slow on a busy host.
constexpr std::chrono::seconds longest_wait_for_a_hand_over{3};

}  // namespace

/// What each process tells rank 0, at the start and at each stop.
struct Keeper::Resumer::Report {
  std::uint64_t container = 0;
  std::uint64_t slices = 0;
  std::uint64_t made = 0;
  Duration making{};
  Duration finishing{};
  Duration likely_cost{};
  LossRate losses{};
  bool has_changed_earlier = false;
  bool has_changed_unkept = false;
  bool has_seen_notice = false;
  bool is_far_behind = false;

  static auto fields(auto& self) {
    return std::tie(self.container, self.slices, self.made, self.making, self.finishing,
                    self.likely_cost, self.losses, self.has_changed_earlier,
                    self.has_changed_unkept, self.has_seen_notice, self.is_far_behind);
  }
};

/// What all are told.
struct Keeper::Resumer::Standing {
  std::vector<SliceRange> finished;
  /// Ascending.
  std::vector<Rank> stragglers;
  /// Since the last stop, and what this one has cost in waiting. Both are means.
  Duration work{};
  Duration waiting{};
  Duration longest_making{};
  Duration likely_cost = Duration::max();
  LossRate losses{};
  bool may_commit = false;
  bool has_notice = false;

  static auto fields(auto& self) {
    return std::tie(self.finished, self.stragglers, self.work, self.waiting, self.longest_making,
                    self.likely_cost, self.losses, self.may_commit, self.has_notice);
  }
};

Keeper::Resumer::Resumer(Job& job, Store& store, Exchange& exchange, Contents& contents,
                         Committer& committer, const detail::Feed& feed)
    : job_access_{job},
      job_(job),
      store_(store),
      exchange_(exchange),
      contents_(contents),
      committer_(committer),
      feed_(feed),
      makers_(contents.makers().begin(), contents.makers().end()) {}

Keeper::Resumer::~Resumer() {
  job_access_.set_notice_wait({});
  store_.losses.add_work(Clock::now() - counted_until_);
}

void Keeper::Resumer::note_failure() {
  const std::optional<Failure> failure = job_.failure();
  if (failure && failure->reason == Reason::regrouping) return;
  const Time now = Clock::now();
  store_.losses.add_work(now - std::exchange(counted_until_, now));
  store_.losses.note_loss();
}

void Keeper::Resumer::run_slices(Duration likely_cost_of_a_commit) {
  take_up_phase();
  Report first{.likely_cost = likely_cost_of_a_commit};
  job_.show_life_during([&] {
    first.has_changed_earlier = find_earlier_changes();
    unkept_at_start_ = digest_of_unkept();
  });
  Standing standing = compare_notes(first);
  if (!half_done_.attempts.empty()) return make_what_attempts_lack();

  const Duration notice_wait = store_.options.notice_wait.value_or(default_notice_wait);
  Duration interval = interval_for(standing.likely_cost, standing);
  while (half_done_.slices_left() > 0) {
    // A notice is heeded once. One that outlasts that may never be followed by a hand-over.
    heeds_notice_ = may_commit_ && !standing.has_notice && notice_wait > Duration{};
    job_access_.set_notice_wait(heeds_notice_ ? notice_wait : Duration{});
    standing = compare_notes(make_slices(may_commit_ ? interval : Duration::max()));
    if (!may_commit_ || half_done_.slices_left() == 0) continue;
    uncommitted_work_ += standing.work;
    if (standing.longest_making < interval && !(heeds_notice_ && standing.has_notice)) {
      interval -= standing.longest_making;
      continue;
    }
    job_.show_life_during([&] {
      interval = commit_if_due(standing);
      if (heeds_notice_ && standing.has_notice) await_hand_over();
    });
  }
}

void Keeper::Resumer::take_up_phase() {
  half_done_.slices = feed_.slices;
  if (feed_.part != nullptr) half_done_.container = contents_.index_of(*feed_.part);
  if (half_done_.container == contents_.parts().size()) {
    throw MisuseError("run_resumable: the container is scratch, or belongs to another Updates");
  }
  const HalfDone& committed = committer_.last()->manifest.half_done;
  if (committed.empty()) return;
  if (committed.container != half_done_.container || committed.slices != half_done_.slices)
    throw MisuseError(must_resume_alike);
  half_done_ = committed;
}

/// A commit of slices would keep such a change, and a program that resumes would make it again.
bool Keeper::Resumer::find_earlier_changes() {
  bool has_any = false;
  // The receipts come last.
  for (std::size_t container = 0; container + 1 < contents_.parts().size(); ++container) {
    const detail::KeptPart& part = *contents_.parts()[container];
    const bool is_same = part.updates_sent() == committer_.sent_at_last_commit(container) &&
                         committer_.is_as_committed(container);
    if (is_same) continue;
    has_any = true;
    const bool is_named = &part == feed_.part;
    const bool is_fed = is_named || feed_.part == nullptr;
    if (!(is_fed && feed_.refuses_changes) && half_done_.finished.empty()) continue;
    throw MisuseError(
        concat("run_resumable: ", is_named ? "its" : "a",
               " container got other updates since the last commit, or a write through local(), "
               "which a loss would count twice. Make that change before the first restore, or "
               "commit it in a phase of its own"));
  }
  return has_any;
}

/// A commit of slices has none of this, nor what the phase does to the values. So a slice that
/// changes any must be made again after a loss.
std::uint64_t Keeper::Resumer::digest_of_unkept() const {
  Bytes values;
  contents_.values().save(values);
  return checksum_of(values) + contents_.updates().digest_of_unkept();
}

std::uint64_t Keeper::Resumer::place() const {
  return std::ranges::find(makers_, job_.rank()) - makers_.begin();
}

Keeper::Resumer::Report Keeper::Resumer::make_slices(Duration interval) {
  Report report;
  const Time began = Clock::now();
  const std::uint64_t left = half_done_.slices_left();
  const std::uint64_t places = job_.size();
  const std::uint64_t first = place();
  const std::uint64_t share = left / places + (first < left % places ? 1 : 0);
  std::optional<StragglerWatch> watch;
  if (left > places && places > 1) watch.emplace(exchange_, contents_.updates().each_turn_);
  while (report.made < share && !job_.failure()) {
    feed_.make_slice(half_done_.slice_left_at(first + report.made * places), {});
    report.making = Clock::now() - began;
    if (++report.made == share) break;
    report.is_far_behind = watch && watch->should_give_up(report.made, share);
    if (report.is_far_behind || report.making >= interval) break;
    if (heeds_notice_ && job_access_.is_any_host_leaving()) break;
  }
  if (watch && report.made == share) watch->note_share_made();
  if (contents_.updates().finish() == Status::failed) throw EpochFailed{};
  if (watch) watch->finish();
  report.finishing = Clock::now() - began - report.making;
  if (may_commit_) {
    job_.show_life_during(
        [&] { report.has_changed_unkept = digest_of_unkept() != unkept_at_start_; });
  }
  return report;
}

Keeper::Resumer::Standing Keeper::Resumer::compare_notes(Report own) {
  const Time now = Clock::now();
  store_.losses.add_work(now - std::exchange(counted_until_, now));
  own.container = half_done_.container;
  own.slices = half_done_.slices;
  own.losses = store_.losses;
  own.has_seen_notice = job_access_.is_any_host_leaving();
  std::vector<Report> by_rank;
  for (const Bytes& bytes : exchange_.gather(encode(own))) by_rank.push_back(decode<Report>(bytes));
  const Bytes summed = job_.rank() == 0 ? encode(sum_up(by_rank)) : Bytes{};
  const Time sent_at = Clock::now();
  const auto standing = decode<Standing>(exchange_.broadcast(summed));
  latency_ = Clock::now() - sent_at;
  half_done_.finished = standing.finished;
  may_commit_ = standing.may_commit;
  store_.losses.learn_from(standing.losses);
  // So they get none of the last few.
  std::ranges::stable_partition(
      makers_, [&](Rank rank) { return !std::ranges::binary_search(standing.stragglers, rank); });
  return standing;
}

Keeper::Resumer::Standing Keeper::Resumer::sum_up(const std::vector<Report>& by_rank) {
  Standing all;
  Report sum;
  std::vector<std::uint64_t> made_by_place;
  for (const Rank rank : makers_) {
    const Report& report = by_rank[rank];
    if (report.container != half_done_.container || report.slices != half_done_.slices) {
      throw MisuseError(concat("run_resumable: rank ", rank,
                               " made another call. All processes must give the same container, "
                               "and the same number of slices"));
    }
    made_by_place.push_back(report.made);
    sum.made += report.made;
    sum.making += report.making;
    sum.finishing += report.finishing;
    sum.has_changed_earlier |= report.has_changed_earlier;
    sum.has_changed_unkept |= report.has_changed_unkept;
    // The last to come to that commit has waited for nobody.
    all.likely_cost = std::min(all.likely_cost, report.likely_cost);
    all.losses.learn_from(report.losses);
    all.longest_making = std::max(all.longest_making, report.making);
    if (report.is_far_behind) all.stragglers.push_back(rank);
    all.has_notice |= report.has_seen_notice;
  }
  std::ranges::sort(all.stragglers);
  HalfDone now = half_done_;
  now.add_finished(made_by_place);
  all.finished = std::move(now.finished);
  all.work = (sum.making + sum.finishing) / job_.size();
  // What is more than a slice is uneven work, for which the phase's end would have waited.
  const Duration slice = sum.making / std::max<Duration::rep>(Duration::rep(sum.made), 1);
  all.waiting = std::min(sum.finishing / job_.size(), slice);
  all.may_commit = may_commit_ && !sum.has_changed_earlier && !sum.has_changed_unkept;
  if (!all.stragglers.empty()) {
    os::log(os::LogLevel::info,
            concat("run_resumable deals the slices again, since ", all.stragglers.size(),
                   " process(es) are far behind, such as on ", job_.host_of(all.stragglers[0])));
  }
  if (may_commit_ && !all.may_commit) {
    os::log(os::LogLevel::info,
            concat("run_resumable commits only at the end of this phase, since ",
                   sum.has_changed_earlier
                       ? "a container has changed since the last commit"
                       : "its slices change something that the State does not keep"));
  }
  return all;
}

Duration Keeper::Resumer::interval_for(Duration cost, const Standing& standing) const {
  if (store_.options.commit_interval) return *store_.options.commit_interval;
  return standing.losses.work_between_commits(cost);
}

Duration Keeper::Resumer::commit_if_due(const Standing& standing) {
  if (!store_.options.commit_interval) try_cost_of_a_commit();
  const Duration cost = cost_.expected();
  // A little early, or a trial that is slower than the last would cost another stop.
  const Duration enough =
      heeds_notice_ && standing.has_notice ? cost : interval_for(cost, standing) * 3 / 4;
  struct Plan {
    std::uint64_t commits;
    Duration interval;
  };
  const bool is_due = store_.options.commit_interval || uncommitted_work_ >= enough;
  const Duration interval = interval_for(cost + standing.waiting, standing);
  const auto plan = decode<Plan>(exchange_.broadcast(
      encode(is_due ? Plan{1, interval} : Plan{0, interval - uncommitted_work_})));
  if (plan.commits != 0) {
    const Time began = Clock::now();
    committer_.commit_slices(half_done_);
    cost_.note_commit(Clock::now() - began);
    uncommitted_work_ = {};
  }
  if (job_.rank() == 0) {
    const auto ms = [](Duration time) { return time / std::chrono::milliseconds{1}; };
    os::log(
        os::LogLevel::info,
        concat("run_resumable has ", plan.commits != 0 ? "committed " : "finished ",
               half_done_.slices - half_done_.slices_left(), " of ", half_done_.slices,
               " slices. A commit takes about ", ms(cost_.expected()), " ms, and the stop took ",
               ms(standing.waiting), " ms. The next is in ", ms(plan.interval), " ms"));
  }
  return plan.interval;
}

/// A table that grows costs more each time, so the last commit says little.
void Keeper::Resumer::try_cost_of_a_commit() {
  const Time began = Clock::now();
  const int copies = copies_in(store_.options);
  exchange_.begin(Exchange::large_cell_bytes, [](Rank, std::uint64_t, const Bytes&) {});
  for (const detail::KeptPart* const part : contents_.parts()) {
    Bytes sample;
    part->save(job_.rank() % CommitCost::parts, CommitCost::parts, sample);
    std::vector<Message> messages;
    for (std::int64_t copy = 1; copy <= std::min(copies, job_.size() - 1); ++copy) {
      const std::int64_t distance = std::max(copy, job_.size() * copy / (copies + 1));
      messages.push_back({static_cast<Rank>((job_.rank() + distance) % job_.size()), 0, sample});
    }
    exchange_.send_sparse(messages);
  }
  exchange_.finish();
  cost_.note_trial(Clock::now() - began, latency_);
}

/// The hand-over would wait for any slice that was begun now.
void Keeper::Resumer::await_hand_over() {
  job_access_.set_notice_wait({});
  const Time given_up_at = Clock::now() + longest_wait_for_a_hand_over;
  while (!job_.failure() && job_access_.is_any_host_leaving() && Clock::now() < given_up_at)
    std::this_thread::sleep_for(std::chrono::milliseconds{1});
}

/// Receipts go to a slice's maker by its number alone, so this has no stop.
void Keeper::Resumer::make_what_attempts_lack() {
  const std::vector<Attempt>& attempts = half_done_.attempts;
  const Receipts& receipts = contents_.receipts();
  std::vector<detail::Skips> skips;
  for (const Attempt& attempt : attempts) {
    skips.push_back({decode_owners(attempt.owner_rule, attempt.ranks), attempt.was_lost(),
                     attempt.attempts_kept});
  }
  struct Skipped {
    std::uint64_t digest = 0;
    std::uint64_t comparable_bits = 0;
  } own{0, receipts.comparable_bits(attempts.size())};
  for (std::uint64_t slice = place(); slice < feed_.slices; slice += job_.size()) {
    SkipCounts counts = receipts.skips_for(slice, attempts);
    for (std::size_t attempt = 0; attempt < skips.size(); ++attempt)
      skips[attempt].left_by_owner = counts[attempt].data();
    feed_.make_slice(slice, skips);
    if (job_.failure()) break;
    if (is_any_left(counts)) {
      throw MisuseError(
          concat("run_resumable: slice ", slice, " gave other updates than before the loss"));
    }
    own.digest += digest_of_skipped(slice, counts);
  }
  if (contents_.updates().finish() == Status::failed) throw EpochFailed{};

  Skipped all;
  for (const Bytes& bytes : exchange_.gather(encode(own))) {
    const auto skipped = decode<Skipped>(bytes);
    all.digest += skipped.digest;
    all.comparable_bits |= skipped.comparable_bits;
  }
  for (const Attempt& attempt : attempts) all.digest -= attempt.digest;
  if ((all.digest & all.comparable_bits) != 0) {
    throw MisuseError(
        "run_resumable: a slice gave other updates than before the loss. Their fields must be the "
        "same, even the elements of an array that are not in use");
  }
}

}  // namespace relay::state
