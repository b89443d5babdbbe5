// Where one process sends the pieces that a commit adds. It is a pure function of the job's shape,
// and of who is about to leave.
//
// Leavers get no copies and no parity. Each of their shards travels once, to a process that stays.
// That one adopts it, and has it copied like one of its own. So a leaver's link carries no more
// than in any commit, and nothing of these pieces is left to hand over.
// See journal/2040-leaving-at-a-commit.md.
#pragma once

#include <cstddef>
#include <span>
#include <vector>

#include "state/placement.hpp"
#include "state/stripe_placement.hpp"

namespace relay::state {

struct CommitPlaces {
  struct Adoption {
    Rank origin = 0;
    /// Of that one's part.
    std::size_t shard = 0;
  };

  /// A leaver has only the one that adopts the shard.
  std::vector<std::vector<Rank>> holders_by_shard;
  /// A leaver has no seats and no rows.
  StripePlaces stripes;
  /// How many hold anything of the commit.
  int nodes = 0;
  std::vector<Adoption> adoptions = {};
  /// Ascending. Empty if the pieces are placed as if all stayed.
  std::vector<Rank> leavers = {};
  bool is_leaver = false;
};

/// `leavers` are ascending. They are passed over only if the rest are nodes enough for all copies,
/// and many times as many processes, since adopted shards have no parity.
CommitPlaces place_commit(const Sites& sites, Rank self, int copies, std::span<const Rank> leavers);

}  // namespace relay::state
