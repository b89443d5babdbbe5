#include "state/census.hpp"

#include <algorithm>
#include <list>
#include <tuple>
#include <utility>

#include "relay/updates/key.hpp"
#include "state/zero_bytes.hpp"

namespace relay::state {
namespace {

using detail::decode;
using detail::encode;

/// A lot has the stripes that are named after so many origins. A planner balances the load only
/// within its own lots, so they must not be much smaller.
constexpr Rank origins_in_a_lot = 128;

struct BlockList {
  struct Shard {
    ShardId id = 0;
    ShardId stripe = no_stripe;
    std::uint64_t is_own = 0;
  };

  struct Row {
    Stripe stripe;
    std::uint32_t row = 0;

    static auto fields(auto& self) { return std::tie(self.stripe, self.row); }
  };

  std::vector<Shard> shards;
  std::vector<Row> rows;

  static auto fields(auto& self) { return std::tie(self.shards, self.rows); }
};

/// `name` is that of a stripe, or a shard that is in none.
Rank planner_of(const Manifest& manifest, ShardId name, int job_size) {
  const std::uint64_t lot = manifest.origin_of(name) / origins_in_a_lot;
  return static_cast<Rank>(detail::hash_key(lot << 32 | (manifest.piece_of(name) + 1)) % job_size);
}

}  // namespace

std::map<Rank, Bytes> split_among_planners(const HeldCommit& commit, int job_size) {
  const Manifest& manifest = commit.manifest;
  std::map<Rank, BlockList> lists;
  for (const auto& [id, bytes] : commit.shards) {
    const auto known = commit.stripe_of.find(id);
    const ShardId stripe = known == commit.stripe_of.end() ? no_stripe : known->second;
    lists[planner_of(manifest, stripe == no_stripe ? id : stripe, job_size)].shards.push_back(
        {id, stripe, manifest.origin_of(id) == commit.origin ? 1U : 0U});
  }
  for (const auto& [id, parity] : commit.parities) {
    lists[planner_of(manifest, id.shard, job_size)].rows.push_back(
        {parity.stripe, static_cast<std::uint32_t>(id.row)});
  }
  std::map<Rank, Bytes> by_planner;
  for (const auto& [planner, list] : lists) by_planner[planner] = drop_zero_bytes(encode(list));
  return by_planner;
}

void Census::count_in(Rank holder, std::string_view list) {
  auto [shards, rows] = decode<BlockList>(restore_zero_bytes(list));
  for (const BlockList::Shard& held : shards) {
    Shard& shard = by_shard[held.id];
    shard.holders.push_back(holder);
    shard.stripe = held.stripe;
    shard.is_with_its_origin |= held.is_own != 0;
  }
  for (auto& [stripe, row] : rows) {
    parity_holders[stripe.parity(row)].push_back(holder);
    const ShardId name = stripe.name;
    stripes.try_emplace(name, std::move(stripe));
  }
}

void Census::find_stripes() {
  std::erase_if(stripes, [this](const auto& named) {
    const Stripe& stripe = named.second;
    std::size_t blocks = 0;
    for (const Stripe::Member& member : stripe.members) blocks += by_shard.count(member.shard);
    for (std::uint32_t row = 0; row < stripe.rows; ++row)
      blocks += parity_holders.count(stripe.parity(row));
    return blocks < stripe.members.size();
  });
  for (const auto& [name, stripe] : stripes) {
    for (const Stripe::Member& member : stripe.members) {
      Shard& shard = by_shard[member.shard];
      shard.stripe = name;
      shard.is_in_stripe = true;
    }
  }
}

std::span<const Rank> Census::holders_of(const BlockId& block) const {
  if (!block.is_parity()) return by_shard.at(block.shard).holders;
  const auto found = parity_holders.find(block);
  return found == parity_holders.end() ? std::span<const Rank>{} : found->second;
}

std::vector<ShardId> Census::shards() const {
  std::vector<ShardId> ids;
  ids.reserve(by_shard.size());
  for (const auto& [id, shard] : by_shard) ids.push_back(id);
  return ids;
}

Censuses take_census(Exchange& exchange, std::span<const Store* const> stores) {
  std::list<Bytes> lists;
  std::vector<Message> messages;
  for (const Store* const store : stores) {
    for (const auto& [serial, commit] : store->commits) {
      for (const auto& [planner, list] : split_among_planners(commit, exchange.job().size()))
        messages.push_back({planner, serial, lists.emplace_back(encode(store->lineage) + list)});
    }
  }
  std::map<std::pair<CommitId, Rank>, Bytes> arrived;
  exchange.begin(Exchange::small_cell_bytes, [&](Rank from, std::uint64_t serial, Bytes bytes) {
    const CommitId id{decode<std::uint64_t>(bytes), serial};
    arrived[{id, from}] = std::move(bytes);
  });
  exchange.send(messages);
  exchange.finish();

  Censuses censuses;
  for (const auto& [source, bytes] : arrived) {
    censuses[source.first].count_in(source.second,
                                    std::string_view{bytes}.substr(sizeof(std::uint64_t)));
  }
  for (auto& [id, census] : censuses) census.find_stripes();
  return censuses;
}

}  // namespace relay::state
