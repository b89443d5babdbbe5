// What the failed attempts at a resumable phase have applied, so that the next can skip it.
//
// An attempt runs in rounds, each an epoch in which every rank sends one slice. Rounds that were
// done are whole at every owner that survived. Of the round that failed, each has a prefix of what
// each slice had for it (P1), and writes a receipt for its length. Receipts are committed and dealt
// out as a container is, and go to whoever makes their slice next.
#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "relay/state/detail/feed.hpp"
#include "relay/updates/detail/kept_part.hpp"
#include "state/store.hpp"

namespace relay::state {

class Receipts {
 public:
  /// It refers to this object.
  detail::KeptPart as_part();

  void write(std::uint32_t attempt, Rank owner, std::uint64_t round,
             std::span<const std::uint64_t> applied_by_sender);
  /// Only for a slice that this process makes.
  std::vector<detail::Skips> skips_for(std::uint64_t slice,
                                       std::span<const Attempt> attempts) const;
  void clear() { receipts_.clear(); }

 private:
  struct Receipt {
    std::uint64_t slice;
    std::uint32_t attempt;
    Rank owner;
    std::uint64_t applied;
  };

  std::vector<Receipt> receipts_;
};

/// Whether a slice ended before it had made all that there are receipts for.
bool is_any_left(std::span<const detail::Skips> attempts);

}  // namespace relay::state
