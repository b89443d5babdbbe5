// Reads what formats 1 to 4 have of a half-done resumable phase, so that the rest can be sent.
//
// Those releases ran an attempt in rounds, each an epoch in which every rank sent one slice. Rounds
// that were done are whole at every owner that survived. Of the round that failed, each has a
// prefix of what each slice had for it (P1), and a receipt for its length. Receipts are committed
// and dealt out as a container is, until that phase has ended, and go to whoever makes their slice.
//
// Owners also summed up a digest of what they applied from each slice, and makers sum up one of
// what they skip for each owner. The job's two totals are equal only if the slices are made alike.
// Formats 1 and 2 digested less or otherwise, so each owner also left a note of its method.
#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "relay/updates/detail/kept_part.hpp"
#include "relay/updates/detail/tally.hpp"
#include "state/store.hpp"

namespace relay::state {

/// For one slice, by attempt and then by owner: how many updates are still to be skipped, and the
/// digest of those that have been.
using SkipCounts = std::vector<std::vector<detail::Tally>>;

class Receipts {
 public:
  static constexpr std::size_t receipt_bytes = 32;

  /// Slice s is made by makers[s % makers.size()].
  explicit Receipts(std::span<const Rank> makers);
  Receipts(const Receipts&) = delete;
  Receipts& operator=(const Receipts&) = delete;

  const detail::KeptPart& part() const { return part_; }

  /// Only for a slice that this process makes.
  SkipCounts skips_for(std::uint64_t slice, std::span<const Attempt> attempts) const;
  /// The bits in which the two totals must agree, given who wrote the attempts. All notes are dealt
  /// to one process, and only that one gets other bits than none.
  std::uint64_t comparable_bits(std::size_t attempts) const;
  /// A phase's commit needs none of its receipts.
  void save_only_from(std::uint64_t phase) { first_saved_phase_ = phase; }
  /// Only once that commit is done, since the phase may fail until then.
  void drop_those_before(std::uint64_t phase);

 private:
  struct Receipt {
    std::uint64_t phase;
    std::uint64_t slice;
    std::uint32_t attempt;
    Rank owner;
    std::uint64_t applied;
  };
  static_assert(sizeof(Receipt) == receipt_bytes);

  std::span<const Rank> makers_;
  std::vector<Receipt> receipts_;
  std::uint64_t first_saved_phase_ = 0;
  detail::KeptPart part_;
};

/// Whether a slice ended before it had made all that there are receipts for.
bool is_any_left(const SkipCounts& counts);

std::uint64_t digest_of_skipped(std::uint64_t slice, const SkipCounts& counts);

}  // namespace relay::state
