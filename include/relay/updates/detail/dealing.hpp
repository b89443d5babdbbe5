// Which entries of a shard a restore wants, and where it puts those of other processes.
#pragma once

#include <span>
#include <vector>

#include "relay/updates/detail/encoding.hpp"
#include "relay/updates/detail/key_owners.hpp"

namespace relay::detail {

struct Dealing {
  enum class Share { all, own, others };

  bool takes(Rank owner) const {
    return share == Share::all || (owner == self) == (share == Share::own);
  }

  Rank self = 0;
  std::span<Bytes> by_owner;
  Share share = Share::all;
  /// If set, an entry is left out unless its owner under this map `was_lost`.
  SharedPartitionMap earlier = {};
  std::vector<bool> was_lost = {};
};

}  // namespace relay::detail
