#include "relay/updates/detail/partition_map.hpp"

#include <algorithm>
#include <functional>
#include <iterator>
#include <stdexcept>
#include <utility>

namespace relay::detail {
namespace {

using Member = PartitionMap::Member;

constexpr Rank nobody = -1;
/// So one partition more or less is at most about 3% of an equal share.
constexpr std::uint64_t fewest_partitions_a_rank = 32;
/// Enough for most_ranks.
constexpr int most_partition_bits = 26;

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

double PartitionMap::share_of(Rank rank) const {
  const std::int64_t whole_homes = is_fresh() ? 1 : std::ranges::count(by_home_, rank);
  const std::int64_t owned =
      (whole_homes << partition_bits_) + std::ranges::count(by_partition_, rank);
  return static_cast<double>(owned) / static_cast<double>(partitions());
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
  Rank home = 0;
  const auto is_at_home = [&home](Rank owner) { return owner == home++; };
  if (std::cmp_equal(homes_, ranks_) && std::ranges::all_of(by_home_, is_at_home)) {
    *this = PartitionMap{ranks_};
  }
}

/// The bits of a partition's place in its home, and then the homes in order. A shared one is a 0
/// and its partitions' owners. Whole ones whose owners count up are their number and the first
/// owner.
std::vector<Rank> PartitionMap::to_numbers() const {
  if (is_fresh()) return {};
  std::vector<Rank> numbers{partition_bits_};
  for (auto home = by_home_.begin(); home != by_home_.end();) {
    const Rank entry = *home++;
    if (entry < 0) {
      numbers.push_back(0);
      std::copy_n(&by_partition_[~entry], 1 << partition_bits_, std::back_inserter(numbers));
      continue;
    }
    Rank count = 1;
    for (; home != by_home_.end() && *home == entry + count; ++home) ++count;
    numbers.insert(numbers.end(), {count, entry});
  }
  return numbers;
}

std::optional<PartitionMap> PartitionMap::from_numbers(std::span<const Rank> numbers, Rank ranks) {
  if (ranks < 1 || std::cmp_greater(ranks, most_ranks)) return std::nullopt;
  PartitionMap map{ranks};
  if (numbers.empty()) return map;
  if (numbers[0] < map.partition_bits_ || numbers[0] > most_partition_bits) return std::nullopt;
  map.partition_bits_ = numbers[0];

  const auto is_rank = [ranks](Rank rank) { return rank >= 0 && rank < ranks; };
  for (numbers = numbers.subspan(1); !numbers.empty() && map.by_home_.size() <= most_ranks;) {
    const Rank count = numbers[0];
    const std::size_t listed = count == 0 ? std::size_t{1} << map.partition_bits_ : 1;
    if (count < 0 || numbers.size() <= listed) return std::nullopt;
    const std::span<const Rank> owners = numbers.subspan(1, listed);
    if (!std::ranges::all_of(owners, is_rank) || count > ranks - owners[0]) return std::nullopt;
    if (count == 0) {
      map.by_home_.push_back(~static_cast<Rank>(map.by_partition_.size()));
      map.by_partition_.insert(map.by_partition_.end(), owners.begin(), owners.end());
    }
    for (Rank step = 0; step < count; ++step) map.by_home_.push_back(owners[0] + step);
    numbers = numbers.subspan(1 + listed);
  }
  map.homes_ = map.by_home_.size();
  const bool fits = map.homes_ <= most_ranks && map.partitions() <= 1U << most_partition_bits;
  if (map.homes_ == 0 || !fits) return std::nullopt;
  return map;
}

}  // namespace relay::detail
