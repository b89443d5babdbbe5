#include "state/census.hpp"

#include <algorithm>

#include "os/text.hpp"

namespace relay::state {
namespace {

void count_in(Census& census, Rank rank, const Inventory::Commit& held) {
  if (census.survivors.empty()) {
    census.manifest = held.manifest;
    census.survivors.resize(held.manifest.ranks, nobody);
    census.shard_holders.resize(held.manifest.shard_count());
    census.is_in_stripe.resize(held.manifest.shard_count());
    census.survivors_entries.resize(held.manifest.containers);
  }
  for (std::size_t part = 0; part < held.entries.size(); ++part) {
    census.survivors_entries.at(part) += held.entries[part];
  }
  if (held.writer != no_claim) census.writer = held.writer;
  census.is_confirmed |= held.is_confirmed;
  if (held.origin != no_origin) census.survivors.at(held.origin) = rank;
  for (const ShardId shard : held.shards) census.shard_holders.at(shard).push_back(rank);
  for (const auto& [stripe, row] : held.parities) {
    census.parity_holders[stripe.parity(row)].push_back(rank);
  }
}

void consider(Census& census, const Stripe& stripe) {
  if (census.stripes.contains(stripe.name)) return;
  std::size_t blocks = 0;
  for (const auto& member : stripe.members)
    blocks += census.holders_of({member.shard}).empty() ? 0 : 1;
  for (std::uint32_t row = 0; row < stripe.rows; ++row) {
    blocks += census.parity_holders.count(stripe.parity(row));
  }
  if (blocks < stripe.members.size()) return;
  census.stripes[stripe.name] = stripe;
  for (const Stripe::Member& member : stripe.members) census.is_in_stripe[member.shard] = true;
}

}  // namespace

Inventory take_inventory(const Store& store, const Setup& setup) {
  Inventory inventory{{}, store.confirmed_phases, store.claims, setup};
  inventory.first_state = store.first_state;
  inventory.weight = store.weight;
  inventory.lineage = store.lineage;
  inventory.dealt_serial = store.dealt.serial;
  inventory.dealt_writer = store.dealt.writer;
  for (const auto& [shard, bytes] : store.dealt.shards) inventory.dealt_shards.push_back(shard);
  for (const auto& [serial, held] : store.commits) {
    Inventory::Commit& commit = inventory.commits.emplace_back(Inventory::Commit{
        held.manifest, held.origin, {}, held.is_confirmed, held.writer, {}, held.entries});
    for (const auto& [shard, bytes] : held.shards) commit.shards.push_back(shard);
    for (const auto& [id, parity] : held.parities)
      commit.parities.push_back({parity.stripe, static_cast<std::uint32_t>(id.row)});
  }
  return inventory;
}

void require_same_setup(const Setup& own, const Setup& other, Rank rank_of_other) {
  const auto require_same = [&](auto Setup::*field, const char* what) {
    if (other.*field == own.*field) return;
    throw MisuseError(concat("its State differs from that of rank ", rank_of_other, " in ", what,
                             ". All processes must keep the same containers, and equal values, "
                             "with the same options"));
  };
  require_same(&Setup::name, "the name of its Checkpoints");
  require_same(&Setup::has_directory, "the option directory");
  require_same(&Setup::copies, "the option copies");
  require_same(&Setup::large_part_bytes, "the option large_part_bytes");
  require_same(&Setup::may_start_afresh, "the option may_start_afresh");
  require_same(&Setup::places, "which containers are scratch");
  require_same(&Setup::label, "its types or sizes");
}

void require_same_setup(std::span<const Inventory> by_rank) {
  for (Rank rank = 1; rank < std::ssize(by_rank); ++rank) {
    require_same_setup(by_rank.front().setup, by_rank[rank].setup, rank);
  }
}

std::optional<std::uint64_t> most_confirmed(std::span<const Inventory> by_rank) {
  std::optional<std::uint64_t> confirmed;
  for (const Inventory& held : by_rank) confirmed = std::max(confirmed, held.confirmed_phases);
  return confirmed;
}

Manifest latest_first_state(std::span<const Inventory> by_rank) {
  const auto serial_of = [](const Inventory& held) { return held.first_state.serial; };
  return std::ranges::max_element(by_rank, {}, serial_of)->first_state;
}

std::span<const Rank> Census::holders_of(const BlockId& block) const {
  if (!block.is_parity()) return shard_holders.at(block.shard);
  const auto found = parity_holders.find(block);
  return found == parity_holders.end() ? std::span<const Rank>{} : found->second;
}

bool Census::is_whole() const {
  for (ShardId shard = 0; shard < manifest.shard_count(); ++shard) {
    if (!has(shard)) return false;
  }
  return true;
}

Censuses take_census(std::span<const Inventory> by_rank) {
  Censuses censuses;
  for (Rank rank = 0; rank < std::ssize(by_rank); ++rank) {
    for (const Inventory::Commit& held : by_rank[rank].commits) {
      count_in(censuses[held.manifest.serial], rank, held);
    }
  }
  for (const Inventory& inventory : by_rank) {
    for (const Inventory::Commit& held : inventory.commits) {
      for (const auto& [stripe, row] : held.parities)
        consider(censuses[held.manifest.serial], stripe);
    }
  }
  return censuses;
}

const Census* newest_whole(const Censuses& censuses, std::optional<std::uint64_t> confirmed) {
  for (const auto& [serial, census] : censuses) {
    const Manifest& manifest = census.manifest;
    if (!manifest.is_sequel() && manifest.phases >= confirmed && census.is_whole()) return &census;
  }
  return nullptr;
}

}  // namespace relay::state
