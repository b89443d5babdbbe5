// Turns this process's parts into a commit's shards, and has other nodes hold copies of the small
// ones and parity of the large ones.
//
// A large shard is made twice: once to be sent, and again to be kept when the last commit has been
// freed. In between the container itself stands in for it, so a part is never there three times.
#pragma once

#include <cstdint>
#include <functional>
#include <set>
#include <span>
#include <vector>

#include "relay/updates/detail/kept_part.hpp"
#include "state/copies.hpp"
#include "state/parity_exchange.hpp"
#include "state/stripe_placement.hpp"

namespace relay::state {

using Parts = std::span<const detail::KeptPart* const>;

class Saver {
 public:
  Saver(const Job& job, Store& store, Exchange& exchange);

  /// Names the commit of an earlier generation against which the next can be told as changes.
  void go_on_from(std::uint64_t serial, std::span<const Copy> copies);

  /// Fills the commit, puts it into the Store, and returns once it outlives `copies` losses.
  /// It may call `free_older` at a time when every process has all that it needs of this one.
  HeldCommit& save(HeldCommit commit, Parts parts, const std::function<void()>& free_older);

  Bytes make_shard(const detail::KeptPart& part, ShardId id);

 private:
  /// Returns the others, which are to be members of stripes.
  std::set<ShardId> add_small_shards(HeldCommit& commit, Parts parts);
  HeldCommit& enter(HeldCommit commit);
  std::set<Copy> copies_of(const HeldCommit& commit) const;
  RankSet partners_in(const HeldCommit& commit, bool has_members) const;
  void send_members(ParityExchange& parity, const HeldCommit& commit, Parts parts,
                    const std::set<ShardId>& members, const HeldCommit* earlier);

  Job job_;
  Store& store_;
  Exchange& exchange_;
  std::vector<std::vector<Rank>> holders_by_shard_;
  std::vector<StripeSeat> seats_;

  // Of the last commit that is no sequel.
  std::uint64_t last_serial_ = 0;
  std::set<Copy> last_copies_;
  /// Nothing unless this generation made it.
  std::optional<std::set<ShardId>> last_members_;
};

}  // namespace relay::state
