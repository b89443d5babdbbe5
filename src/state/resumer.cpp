#include "state/resumer.hpp"

#include <algorithm>
#include <array>
#include <exception>
#include <optional>
#include <utility>

#include "os/text.hpp"
#include "state/owners.hpp"
#include "updates/side_effect_check.hpp"

void relay::detail::reject_local_in_a_slice() {
  throw MisuseError(
      "run_resumable: make has called local() of the phase's container, and a loss would count a "
      "write to that twice. Pass all changes to update, and read the part after the call");
}

namespace relay::state {

using detail::decode;
using detail::encode;

namespace {

/// Of the slices that some attempt has applied in full.
std::uint64_t most_slices_done(std::span<const Attempt> attempts) {
  std::uint64_t most = 0;
  for (const Attempt& attempt : attempts) {
    most = std::max(most, attempt.progress.rounds_done * attempt.ranks);
  }
  return most;
}

}  // namespace

void Keeper::Resumer::run(const detail::Feed& feed) {
  Progress progress = start_feed(feed);
  if (feed.applied_by_sender != nullptr) require_as_committed(progress.container);
  // Without tallies nothing is salvaged, and all containers go back together.
  std::optional<detail::SideEffectCheck> side_effects;
  if (feed.applied_by_sender != nullptr) side_effects.emplace(contents_.updates(), *feed.part);
  require_same_feed(progress);
  committer_.take_unresumed();
  try {
    require_same_updates(run_rounds(feed, progress));
    if (side_effects) side_effects->require_none();
    committer_.commit_phase();
  } catch (const EpochFailed&) {
    // An operation that threw may have left a value half changed.
    if (side_effects && !contents_.updates().has_met_error_) {
      try_to_salvage(progress, feed.applied_by_sender, &*side_effects);
    }
    throw;
  }
  if (feed.applied_by_sender != nullptr) feed.applied_by_sender->clear();
}

Progress Keeper::Resumer::start_feed(const detail::Feed& feed) const {
  const std::uint64_t container = contents_.index_of(*feed.part);
  if (container == contents_.parts().size()) {
    throw MisuseError("run_resumable: the container is scratch, or belongs to another Updates");
  }
  for (const Attempt& attempt : earlier_attempts()) {
    if (attempt.progress.container != container || attempt.progress.slices != feed.slices) {
      throw MisuseError(must_resume_alike);
    }
  }
  return {container, feed.slices, 0};
}

/// A survivor would keep the change with its part, and the program would then make it again.
void Keeper::Resumer::require_as_committed(std::size_t container) {
  bool is_same = false;
  job_.show_life_during([&] { is_same = committer_.is_as_committed(container); });
  if (is_same) return;
  throw MisuseError(
      "run_resumable: its container got other updates since the last commit, or a write through "
      "local(), which a loss would count twice. Make that change before the first restore, or "
      "commit it in a phase of its own");
}

/// Its cells and its tag are those of send_copies(), so a process that commits instead is found.
void Keeper::Resumer::require_same_feed(const Progress& progress) {
  const Bytes own = encode(progress);
  exchange_.begin(Exchange::large_cell_bytes, [&](Rank from, std::uint64_t, const Bytes& bytes) {
    if (bytes == own) return;
    throw MisuseError(concat("run_resumable: rank ", from,
                             " made another call. All processes must give the same container, and "
                             "the same number of slices"));
  });
  exchange_.send(std::array{Message{(job_.rank() + 1) % job_.size(), comparison_tag, own}});
  exchange_.finish();
}

std::uint64_t Keeper::Resumer::run_rounds(const detail::Feed& feed, Progress& progress) {
  std::uint64_t sent = committer_.sent_at_last_commit(progress.container);
  std::uint64_t skipped_digest = 0;
  const std::uint64_t place = contents_.place_in_round();
  std::vector<detail::Skips> skips;
  for (const Attempt& attempt : earlier_attempts()) {
    skips.push_back({decode_owners(attempt.owner_rule, attempt.ranks), attempt.was_lost(),
                     attempt.attempts_kept});
  }
  for (;; ++progress.rounds_done) {
    if (feed.applied_by_sender != nullptr) {
      feed.applied_by_sender->assign(job_.size(), {});
      if (feed.part->updates_sent() != sent) {
        throw MisuseError("run_resumable: its container got other updates since the last commit");
      }
    }
    const std::uint64_t first_slice = progress.rounds_done * job_.size();
    if (first_slice >= feed.slices) return skipped_digest;

    if (const std::uint64_t slice = first_slice + place; slice < feed.slices) {
      SkipCounts counts = receipts_.skips_for(slice, earlier_attempts());
      for (std::size_t attempt = 0; attempt < skips.size(); ++attempt) {
        skips[attempt].left_by_owner = counts[attempt].data();
      }
      sent += feed.send_slice(slice, skips);
      if (!job_.failure() && is_any_left(counts)) {
        throw MisuseError(
            concat("run_resumable: slice ", slice, " gave other updates than before the loss"));
      }
      skipped_digest += digest_of_skipped(slice, counts);
    }
    if (contents_.updates().finish() == Status::failed) throw EpochFailed{};
    if (feed.applied_by_sender != nullptr) note_round(progress, *feed.applied_by_sender);
  }
}

void Keeper::Resumer::note_round(Progress& progress,
                                 std::span<const detail::Tally> applied_by_sender) {
  progress.digest += receipts_.digest_of_applied(progress.rounds_done, applied_by_sender);
  for (const detail::Tally& tally : applied_by_sender) updates_applied_ += tally.count;
  const std::uint64_t slices_done = (progress.rounds_done + 1) * job_.size();
  if (slices_done > most_slices_done(earlier_attempts())) committer_.note_progress();
}

void Keeper::Resumer::require_same_updates(std::uint64_t skipped_digest) {
  const std::vector<Attempt>& attempts = earlier_attempts();
  if (attempts.empty()) return;
  struct Report {
    std::uint64_t skipped_digest;
    std::uint64_t comparable_bits;
  };
  const Report own{skipped_digest, receipts_.comparable_bits(attempts.size())};
  std::uint64_t difference = 0;
  std::uint64_t comparable_bits = 0;
  for (const Bytes& bytes : exchange_.gather(encode(own))) {
    const auto report = decode<Report>(bytes);
    difference += report.skipped_digest;
    comparable_bits |= report.comparable_bits;
  }
  for (const Attempt& attempt : attempts) difference -= attempt.progress.digest;
  if ((difference & comparable_bits) != 0) {
    throw MisuseError(
        "run_resumable: a slice gave other updates than before the loss. Their fields must be the "
        "same, even the elements of an array that are not in use");
  }
}

/// Without tallies, this attempt has applied nothing.
void Keeper::Resumer::try_to_salvage(const Progress& progress,
                                     const std::vector<detail::Tally>* applied_by_sender,
                                     const detail::SideEffectCheck* side_effects) noexcept {
  const auto work = [&] {
    if (applied_by_sender == nullptr && !committer_.is_as_committed(progress.container)) return;
    const std::vector<detail::Tally> none(applied_by_sender == nullptr ? job_.size() : 0);
    salvage(progress, applied_by_sender != nullptr ? *applied_by_sender : none);
  };
  try {
    bool is_untied = true;
    if (side_effects != nullptr)
      job_.show_life_during([&] { is_untied = side_effects->finds_none(); });
    if (is_untied) job_.show_life_during(std::cref(work));
  } catch (const std::exception&) {
    // There is no room. This part's share of the phase is done again, as that of the lost is.
    store_.spares.clear();
  }
}

/// The commit stays as it is. So a restore gets this part either as it is now, with its receipts,
/// or as it was, without them.
void Keeper::Resumer::salvage(Progress progress, std::span<const detail::Tally> applied_by_sender) {
  // The next commit is whole then.
  if (committer_.last() == nullptr) return;
  const Manifest& manifest = committer_.last()->manifest;
  const detail::KeptPart& part = *contents_.parts()[progress.container];
  receipts_.write(manifest, job_.rank(), progress.rounds_done, applied_by_sender);
  progress.digest += receipts_.digest_of_applied(progress.rounds_done, applied_by_sender);
  SalvagedPart salvaged{{.origin = job_.rank(),
                         .progress = progress,
                         .updates = updates_applied_,
                         .size = {part.entries()},
                         .follows_map = part.follows_map ? 1U : 0U}};
  for (const detail::Tally& tally : applied_by_sender) salvaged.salvage.updates += tally.count;

  store_.tables[progress.container] = {part.entries(), part.slot_order()};
  const ShardId first = manifest.first_shard(job_.rank(), progress.container);
  const ShardId first_receipts = manifest.first_shard(job_.rank(), contents_.parts().size() - 1);
  const bool may_release = part.release && job_.failure();
  for (std::size_t shard = 0; shard < shards_per_part; ++shard) {
    const Bytes& bytes = salvaged.shards[first + shard] =
        committer_.saver().make_shard(part, shard);
    salvaged.salvage.size.bytes += bytes.size();
    if (may_release) part.release(shard, shards_per_part);
    salvaged.shards[first_receipts + shard] =
        committer_.saver().make_shard(receipts_.part(), shard);
  }
  committer_.last()->salvaged.emplace(job_.rank(), std::move(salvaged));
}

/// It counts as an attempt that has applied nothing.
void Keeper::Resumer::salvage_unresumed() noexcept {
  if (!committer_.take_unresumed()) return;
  if (committer_.last() == nullptr || !contents_.is_of_last_restore()) return;
  const Progress& earlier = earlier_attempts().back().progress;
  try_to_salvage({earlier.container, earlier.slices}, nullptr, nullptr);
}

}  // namespace relay::state
