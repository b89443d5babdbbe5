// Finds what has changed in this process's parts, and agrees with all others on the pieces that a
// commit keeps and adds.
#pragma once

#include <cstddef>
#include <span>
#include <vector>

#include "relay/updates/detail/kept_part.hpp"
#include "state/exchange.hpp"
#include "state/store.hpp"

namespace relay::state {

using Parts = std::span<const detail::KeptPart* const>;

/// One that the commit adds.
struct NewPiece {
  /// Among the manifest's.
  std::size_t piece = 0;
  /// In the whole job: what all of its container would take.
  std::uint64_t plain_bytes_of_container = 0;
  /// This process's shards, unless the piece is whole.
  std::vector<Bytes> changes;
};

/// An epoch. It lists the commit's pieces in its manifest, and gives it all that this process holds
/// of those that it shares with `last`. That is null in all processes, or in all a commit that was
/// made from these very parts.
std::vector<NewPiece> agree_on_pieces(Exchange& exchange, HeldCommit& commit, Parts parts,
                                      const HeldCommit* last);

/// Whether the part holds just what the commit has of it. It involves no other process.
bool is_as_in(const HeldCommit& commit, std::size_t container, const detail::KeptPart& part);

}  // namespace relay::state
