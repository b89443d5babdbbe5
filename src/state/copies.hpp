// The epoch in which every process gives the copies of its shards to their holders. One that holds
// an earlier copy may get only what has changed. See journal/131-copies-of-what-changed.md.
#pragma once

#include <cstdint>
#include <limits>
#include <set>
#include <span>
#include <vector>

#include "state/exchange.hpp"
#include "state/store.hpp"

namespace relay::state {

/// Each process shows the next what it is about to do, so any that differs is found.
constexpr std::uint64_t comparison_tag = std::numeric_limits<std::uint64_t>::max();

/// The earlier commit against which changes are told. It is the same one in every process.
struct Base {
  /// Null if this process holds nothing of it.
  const HeldCommit* commit = nullptr;
  /// Those copies of this process's shards that are still as that commit made them.
  std::set<Copy> copies = {};
};

/// The copies that `origin` gives away of that commit, with holders as from place_copies().
std::set<Copy> copies_of(const Manifest& manifest, Rank origin,
                         std::span<const std::vector<Rank>> holders_by_shard);

/// Sends `copies` of the commit's shards, and adds those that arrive to it. Throws MisuseError if
/// the processes' manifests differ.
void exchange_copies(Exchange& exchange, SpareBuffers& spares, HeldCommit& commit,
                     const std::set<Copy>& copies, const Base& base);

}  // namespace relay::state
