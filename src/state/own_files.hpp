// Where one process's shards are in a commit's folder, so that the next commit need not write them
// again.
#pragma once

#include <cstdint>
#include <map>
#include <utility>
#include <vector>

#include "state/directory.hpp"

namespace relay::state {

class OwnFiles {
 public:
  /// Gives the commit's folder all that this process has saved, and returns where that is. This
  /// must be empty, or of the commit that was last published, under the same claim.
  OwnFiles write_next(const Directory& directory, const HeldCommit& commit, Claim claim) const;

  /// By shard of this process.
  const std::vector<Extent>& extents() const { return extents_; }

 private:
  /// Empty unless it has that piece.
  std::span<const Extent> extents_of(const Piece& piece) const;

  std::uint64_t serial_ = 0;
  std::vector<Piece> pieces_;
  std::vector<Extent> extents_;
  /// By Extent::file.
  std::map<std::uint64_t, std::uint64_t> sizes_;
};

}  // namespace relay::state
