// A packed copy of this process's part of a container, for one that must outlast a restore.
#pragma once

#include <map>
#include <utility>
#include <vector>

#include "relay/base/rank.hpp"
#include "relay/updates/detail/kept_part.hpp"

namespace relay::state {

class PartCopy {
 public:
  /// The part must outlive it.
  explicit PartCopy(const detail::KeptPart& part);

  /// Replaces the part's contents. Its keys must have kept their owners.
  void put_back(Rank self, Rank ranks) const;
  std::vector<detail::Bytes> take_shards() && { return std::move(shards_); }

 private:
  const detail::KeptPart* part_;
  std::uint64_t entries_;
  std::vector<detail::Bytes> shards_;
};

/// By container.
using PartCopies = std::map<std::size_t, PartCopy>;

}  // namespace relay::state
