#include "state/slice_log.hpp"

#include "api/job_access.hpp"
#include "os/broken_invariant.hpp"
#include "os/log.hpp"
#include "os/text.hpp"

namespace relay::state {
namespace {

/// In Standing::changed_before.
constexpr std::uint64_t bit_of_values = std::uint64_t{1} << 63;

}  // namespace

Keeper::SliceLog::SliceLog(Store& store, Exchange& exchange, Contents& contents,
                           Committer& committer, const detail::Feed& feed,
                           std::optional<bool> is_witness_alike)
    : store_(store),
      exchange_(exchange),
      contents_(contents),
      committer_(committer),
      uncounted_feed_(feed),
      feed_(feed),
      is_witness_alike_(is_witness_alike),
      half_done_{.slices = feed.slices, .has_start = !committed().lacks_start()} {
  feed_.make_slice = [this](std::uint64_t slice, std::span<const detail::Skips> attempts) {
    uncounted_feed_.make_slice(slice, attempts);
    tally_ += tally_of({slice, slice + 1});
  };
  if (feed.part != nullptr) half_done_.container = contents.index_of(*feed.part);
  if (half_done_.container == contents.parts().size()) {
    throw MisuseError("run_resumable: the container is scratch, or belongs to another Updates");
  }
  if (half_done_.has_start) return;
  if (!committed().is_of_same_call(half_done_)) throw MisuseError(must_resume_alike);
  go_on_from_commit();
}

void Keeper::SliceLog::go_on_from_commit() {
  half_done_ = committed();
  if (exchange_.job().rank() == 0) tally_ = half_done_.tally;
}

void Keeper::SliceLog::describe_call(StopReport& first) {
  first.changed_before = find_earlier_changes();
  first.forbids_commits = first.changed_before != 0;
  const std::uint64_t values = contents_.digest_of_values();
  // A commit has them in the bytes of rank 0, and equal ones may differ elsewhere.
  if (exchange_.job().rank() == 0 && values != checksum_of(committer_.last()->manifest.values))
    first.changed_before |= bit_of_values;
  if (store_.phase_of_last_call == committer_.phases())
    first.changed_before_last_time = store_.changed_before_last_call;
  first.setting = values + detail::hash_key(checksum_of(detail::encode(contents_.containers())));
}

/// A commit of slices would keep such a change, and a program that resumes would make it again.
std::uint64_t Keeper::SliceLog::find_earlier_changes() {
  std::uint64_t changed = 0;
  for (const std::size_t container : contents_.containers()) {
    if (committer_.is_as_committed(container)) continue;
    changed |= std::uint64_t{1} << container % 63;
    const bool is_named = contents_.parts()[container] == feed_.part;
    const bool is_fed = is_named || feed_.part == nullptr;
    if (!(is_fed && feed_.refuses_changes) && half_done_.finished.empty()) continue;
    throw MisuseError(
        concat("run_resumable: ", is_named ? "its" : "a",
               " container got other updates since the last commit, or a write through local(), "
               "which a loss would count twice. Make that change before the first restore, or "
               "commit it in a phase of its own"));
  }
  return changed;
}

const char* Keeper::SliceLog::difference_from_commit(const Standing& first) const {
  if (!committed().is_of_same_call(half_done_))
    return "the call has another container or number of slices";
  if (committed().setting != first.setting)
    return "the State has other values or containers at the call";
  if (first.forbids_commits) return "a container has changed before the call";
  if (is_witness_alike_ == false) return "one of them gives other updates now";
  return nullptr;
}

void Keeper::SliceLog::take_up_slices(const Standing& first) {
  store_.phase_of_last_call = committer_.phases();
  store_.changed_before_last_call = first.changed_before;
  half_done_.setting = first.setting;
  if (committed().empty() || !committed().has_start) return;
  if (const char* const difference = difference_from_commit(first)) {
    if (exchange_.job().rank() != 0) return;
    return os::log(os::LogLevel::warn, "run_resumable starts phase ", committer_.phases(),
                   " again, without its committed slices, since ", difference);
  }
  if (!is_witness_alike_.has_value()) check_witness(committed().witness);
  contents_.take_in_slices(exchange_);
  go_on_from_commit();
}

void Keeper::SliceLog::add_to(StopReport& report) const {
  report.container = half_done_.container;
  report.slices = half_done_.slices;
  report.tally = tally_;
}

void Keeper::SliceLog::note_stop(const Standing& standing) {
  half_done_.finished = standing.finished;
  half_done_.witness = standing.witness;
  half_done_.tally = standing.tally;
  if (half_done_.tally == half_done_.tally_of_finished()) return;
  throw Error(broken_invariant(
      "each slice is in the state once", "the slices that were made in phase ", committer_.phases(),
      " are not the ", half_done_.slices - half_done_.slices_left(), " that count as finished"));
}

/// What a combiner lets go depends on all that it holds, so it holds only this slice's updates.
WitnessSlice Keeper::SliceLog::watch(const detail::Feed& feed, std::uint64_t slice,
                                     detail::Witness& witness) {
  Updates& updates = contents_.updates();
  updates.release_combiners();
  updates.set_witness(&witness);
  try {
    feed.make_slice(slice, {});
    updates.release_combiners();
  } catch (...) {
    updates.set_witness(nullptr);
    throw;
  }
  updates.set_witness(nullptr);
  return {slice, witness.updates, witness.digest};
}

WitnessSlice Keeper::SliceLog::make_as_witness(std::uint64_t slice) {
  detail::Witness witness;
  return watch(feed_, slice, witness);
}

std::uint64_t Keeper::SliceLog::count_updates_sent() const {
  std::uint64_t sent = 0;
  for (const std::size_t container : contents_.containers())
    sent += contents_.parts()[container]->updates_sent();
  return sent;
}

/// The updates of thread handles and of update_here() pass no witness, and so are not dropped.
void Keeper::SliceLog::check_witness(const WitnessSlice& witness) {
  if (witness.updates == 0) return;
  PartCopies starts;
  for (const std::size_t container : contents_.containers()) {
    if (contents_.later().is_new_in_phase(container))
      starts.emplace(container, *contents_.parts()[container]);
  }
  const std::uint64_t sent_before = count_updates_sent();
  detail::Witness again{.drops_updates = true};
  const bool differs =
      exchange_.job().rank() == 0 && watch(uncounted_feed_, witness.slice, again) != witness;
  if (contents_.updates().finish() == Status::failed) throw EpochFailed{};
  struct {
    std::uint64_t differences;
    std::uint64_t sent;
  } sums{differs ? 1U : 0U, count_updates_sent() - sent_before + (again.has_passed_mail ? 1 : 0)};
  exchange_.add_up_words(std::as_writable_bytes(std::span{&sums, 1}));
  if (sums.differences > 0 || sums.sent > 0)
    throw WitnessVerdict{sums.differences == 0, std::move(starts)};
}

}  // namespace relay::state
