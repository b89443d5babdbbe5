// The epoch in which every process gives the copies of its shards to their holders. One that holds
// an earlier copy may get only what has changed. See journal/131-copies-of-what-changed.md.
#pragma once

#include <cstdint>
#include <limits>
#include <set>

#include "state/exchange.hpp"
#include "state/parity_exchange.hpp"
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

/// Begins the epoch and sends `copies` of the commit's shards. Until the caller has finished it,
/// those that arrive are added to the commit, and any `parity` gets what is meant for it.
/// Throws MisuseError if the processes' manifests differ.
void send_copies(Exchange& exchange, SpareBuffers& spares, HeldCommit& commit,
                 const std::set<Copy>& copies, const Base& base, ParityExchange* parity);

}  // namespace relay::state
