#include "relay/updates/detail/partition_map.hpp"

#include <algorithm>
#include <functional>
#include <stdexcept>

namespace relay::detail {
namespace {

using Member = PartitionMap::Member;

constexpr Rank nobody = -1;
/// So one partition more or less is at most about 3% of an equal share.
constexpr std::uint64_t fewest_partitions_a_rank = 32;

void require_job_size(std::size_t ranks) {
  if (ranks == 0 || ranks > PartitionMap::most_ranks) {
    throw std::invalid_argument("keys can be spread over 1 to 1,048,576 processes");
  }
}

std::vector<Rank> new_ranks_by_previous(std::span<const Member> members, Rank previous_ranks) {
  std::vector<Rank> new_ranks(previous_ranks, nobody);
  for (Rank rank = 0; rank < std::ssize(members); ++rank) {
    const std::optional<Rank> previous = members[rank].previous_rank;
    if (!previous) continue;
    if (*previous < 0 || *previous >= previous_ranks || new_ranks[*previous] != nobody) {
      throw std::invalid_argument("a member's previous rank is unknown, or is another's too");
    }
    new_ranks[*previous] = rank;
  }
  return new_ranks;
}

/// Each rank's share, rounded down or up so that they add up. Ranks that already hold that much are
/// rounded up first, and then ranks from all over the job, since neighbours share a host.
std::vector<std::uint64_t> quotas_for(std::span<const Member> members,
                                      std::span<const std::uint64_t> held,
                                      std::uint64_t partitions) {
  std::uint64_t total_weight = 0;
  for (const Member& member : members) total_weight += member.weight;
  if (total_weight == 0) throw std::invalid_argument("no member may own keys");

  std::vector<std::uint64_t> quotas;
  std::vector<std::size_t> would_keep;
  std::vector<std::size_t> would_take;
  std::uint64_t left = partitions;
  for (std::size_t rank = 0; rank < members.size(); ++rank) {
    const std::uint64_t scaled = partitions * members[rank].weight;
    left -= quotas.emplace_back(scaled / total_weight);
    if (scaled % total_weight == 0) continue;
    (held[rank] > quotas[rank] ? would_keep : would_take).push_back(rank);
  }
  for (const auto* const ranks : {&would_keep, &would_take}) {
    const std::uint64_t count = std::min<std::uint64_t>(left, ranks->size());
    for (std::uint64_t turn = 0; turn < count; ++turn) {
      ++quotas[(*ranks)[turn * ranks->size() / count]];
    }
    left -= count;
  }
  return quotas;
}

/// Leaves each rank as many of its partitions as its quota allows, and deals out the others.
void meet_quotas(std::span<Rank> owners, std::vector<std::uint64_t> room) {
  for (Rank& owner : owners) {
    if (owner == nobody) continue;
    if (room[owner] == 0) {
      owner = nobody;
    } else {
      --room[owner];
    }
  }
  Rank taker = 0;
  for (Rank& owner : owners) {
    if (owner != nobody) continue;
    while (room[taker] == 0) ++taker;
    --room[taker];
    owner = taker;
  }
}

}  // namespace

PartitionMap::PartitionMap(Rank ranks) : homes_(ranks), ranks_(ranks) {
  require_job_size(homes_);
}

PartitionMap PartitionMap::rebalanced(std::span<const Member> members) const {
  require_job_size(members.size());
  const std::vector<Rank> new_ranks = new_ranks_by_previous(members, ranks_);

  PartitionMap next{static_cast<Rank>(homes_)};
  next.ranks_ = static_cast<Rank>(members.size());
  next.partition_bits_ = partition_bits_;
  while (next.partitions() < fewest_partitions_a_rank * members.size()) ++next.partition_bits_;

  std::vector<Rank> owners(next.partitions());
  std::vector<std::uint64_t> held(members.size());
  const int halvings = next.partition_bits_ - partition_bits_;
  for (std::uint64_t partition = 0; partition < owners.size(); ++partition) {
    const Rank owner = new_ranks[owner_of_partition(partition >> halvings)];
    owners[partition] = owner;
    if (owner != nobody) ++held[owner];
  }
  meet_quotas(owners, quotas_for(members, held, owners.size()));
  next.assign(owners);
  return next;
}

void PartitionMap::assign(std::span<const Rank> owners) {
  for (std::uint64_t home = 0; home < homes_; ++home) {
    const auto own = owners.subspan(home << partition_bits_, std::size_t{1} << partition_bits_);
    if (std::ranges::adjacent_find(own, std::not_equal_to{}) == own.end()) {
      by_home_.push_back(own.front());
    } else {
      by_home_.push_back(~static_cast<Rank>(by_partition_.size()));
      by_partition_.insert(by_partition_.end(), own.begin(), own.end());
    }
  }
}

}  // namespace relay::detail
