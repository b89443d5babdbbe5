// One attempt at a resumable phase: its rounds of slices, and what is salvaged if it fails.
#pragma once

#include <cstdint>
#include <span>

#include "state/committer.hpp"
#include "updates/side_effect_check.hpp"

namespace relay::state {

class Keeper::Resumer {
 public:
  static constexpr const char* must_resume_alike =
      "this phase was begun by run_resumable(). Call that again, with the same container and "
      "slices";

  Resumer(Job& job, Store& store, Exchange& exchange, Contents& contents, Committer& committer)
      : job_(job),
        store_(store),
        exchange_(exchange),
        contents_(contents),
        receipts_(contents.receipts()),
        committer_(committer) {}

  void run(const detail::Feed& feed);
  void salvage_unresumed() noexcept;

 private:
  const std::vector<Attempt>& earlier_attempts() const {
    return committer_.last()->manifest.attempts;
  }
  Progress start_feed(const detail::Feed& feed) const;
  void require_as_committed(std::size_t container);
  void require_same_feed(const Progress& progress);
  /// Returns the digest of the updates that this process has skipped.
  std::uint64_t run_rounds(const detail::Feed& feed, Progress& progress);
  void note_round(Progress& progress, std::span<const detail::Tally> applied_by_sender);
  void require_same_updates(std::uint64_t skipped_digest);
  void try_to_salvage(const Progress& progress, const std::vector<detail::Tally>* applied_by_sender,
                      const detail::SideEffectCheck* side_effects) noexcept;
  void salvage(Progress progress, std::span<const detail::Tally> applied_by_sender);

  Job& job_;
  Store& store_;
  Exchange& exchange_;
  Contents& contents_;
  Receipts& receipts_;
  Committer& committer_;
  /// In the finished rounds.
  std::uint64_t updates_applied_ = 0;
};

}  // namespace relay::state
