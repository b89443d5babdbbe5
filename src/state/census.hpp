// Who holds which blocks of each commit. No process learns that for the whole job. The stripes and
// shards of each piece are cut into lots of a fixed size, and each lot has a planner: a process
// that hears of its blocks, tells rank 0 how many shards it has, and plans its repair. See
// journal/2021-a-restore-without-a-centre.md.
#pragma once

#include <compare>
#include <cstdint>
#include <map>
#include <set>
#include <span>
#include <vector>

#include "state/exchange.hpp"
#include "state/store.hpp"

namespace relay::state {

constexpr Rank nobody = -1;

/// One planner's share of one commit.
struct Census {
  struct Shard {
    /// Ascending.
    std::vector<Rank> holders;
    /// See HeldCommit::stripe_of.
    ShardId stripe = no_stripe;
    bool is_with_its_origin = false;
    /// It is a member of one of `stripes`.
    bool is_in_stripe = false;
  };

  /// Notes what that process holds of the commit, as told by split_among_planners(). Ranks must
  /// come in their order.
  void count_in(Rank holder, std::string_view list);
  /// Call it once all have been counted in.
  void find_stripes();

  std::span<const Rank> holders_of(const BlockId& block) const;
  /// Those that are held or can be rebuilt, ascending.
  std::vector<ShardId> shards() const;

  /// It has just those.
  std::map<ShardId, Shard> by_shard;
  std::map<BlockId, std::vector<Rank>> parity_holders;
  /// By name: those whose members are all held or can be rebuilt.
  std::map<ShardId, Stripe> stripes;
};

struct CommitId {
  std::uint64_t lineage = 0;
  std::uint64_t serial = 0;

  auto operator<=>(const CommitId&) const = default;
};

using Censuses = std::map<CommitId, Census>;

/// By planner, in a job of that size: a list of the blocks that this process holds.
std::map<Rank, Bytes> split_among_planners(const HeldCommit& commit, int job_size);

/// An epoch. Each process gives the Stores that it has, and gets its share of all their commits.
Censuses take_census(Exchange& exchange, std::span<const Store* const> stores);

}  // namespace relay::state
