#include "state/inventory.hpp"

#include <algorithm>

#include "os/text.hpp"

namespace relay::state {
namespace {

using detail::decode;
using detail::encode;

/// For MergedReports::Key. A first state may have the serial of a directory's commit.
enum Topic : std::uint64_t {
  manifest_text,
  first_state_text,
  shard_count,
  shard_sum,
  first_entries
};

CommitSummary start_summary(CommitId id, const MergedReports& reports) {
  CommitSummary commit;
  commit.manifest = decode<Manifest>(reports.text({id.lineage, id.serial, manifest_text}));
  commit.survivors.resize(commit.manifest.ranks, nobody);
  for (std::uint64_t container = 0; container < commit.manifest.containers; ++container) {
    commit.survivors_entries.push_back(
        reports.sum({id.lineage, id.serial, first_entries + container}));
  }
  // Each shard has one planner. If ever two counted it, that must not make up for a missing one.
  const std::uint64_t shards = commit.manifest.shard_count();
  commit.is_whole = reports.sum({id.lineage, id.serial, shard_count}) == shards &&
                    reports.sum({id.lineage, id.serial, shard_sum}) == shards / 2 * (shards - 1);
  return commit;
}

std::vector<Rank> find_ranks_without_blocks(std::span<const Inventory> by_rank,
                                            std::uint64_t serial) {
  std::vector<Rank> ranks;
  const auto has_some = [&](const Inventory::Commit& held) {
    return held.serial == serial && held.has_blocks != 0;
  };
  for (Rank rank = 0; rank < std::ssize(by_rank); ++rank) {
    if (std::ranges::none_of(by_rank[rank].commits, has_some)) ranks.push_back(rank);
  }
  return ranks;
}

}  // namespace

Inventory take_inventory(const Store& store, const Setup& setup, Rank rank,
                         MergedReports& reports) {
  Inventory inventory{{},
                      store.confirmed_phases.has_value(),
                      store.confirmed_phases.value_or(0),
                      store.claims,
                      setup};
  inventory.first_serial = store.first_state.serial;
  inventory.weight = store.weight;
  inventory.lineage = store.lineage;
  inventory.has_dealt_shards = !store.dealt.shards.empty();
  if (inventory.first_serial != 0) {
    reports.add_text({store.lineage, inventory.first_serial, first_state_text},
                     encode(store.first_state));
  }
  for (const auto& [serial, held] : store.commits) {
    const bool has_origin = held.origin != no_origin;
    inventory.commits.push_back({serial, held.writer, has_origin ? held.origin - rank : 0,
                                 static_cast<std::uint8_t>(has_origin),
                                 static_cast<std::uint8_t>(held.is_confirmed),
                                 static_cast<std::uint16_t>(held.has_blocks())});
    reports.add_text({store.lineage, serial, manifest_text}, encode(held.manifest));
    for (std::size_t container = 0; container < held.entries.size(); ++container)
      reports.add_to_sum({store.lineage, serial, first_entries + container},
                         held.entries[container]);
  }
  return inventory;
}

void report_census(const Censuses& censuses, MergedReports& reports) {
  for (const auto& [id, census] : censuses) {
    for (const ShardId shard : census.shards()) {
      reports.add_to_sum({id.lineage, id.serial, shard_count}, 1);
      reports.add_to_sum({id.lineage, id.serial, shard_sum}, shard);
    }
  }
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

StoreSummary summarize(std::span<const Inventory> by_rank, const MergedReports& reports) {
  StoreSummary store;
  for (Rank rank = 0; rank < std::ssize(by_rank); ++rank) {
    const Inventory& inventory = by_rank[rank];
    if (inventory.knows_confirmed_phases)
      store.confirmed_phases = std::max(store.confirmed_phases, {inventory.confirmed_phases});
    if (inventory.first_serial > store.first_state.serial) {
      store.first_state = decode<Manifest>(
          reports.text({inventory.lineage, inventory.first_serial, first_state_text}));
    }
    for (const Inventory::Commit& held : inventory.commits) {
      if (!store.commits.contains(held.serial))
        store.commits[held.serial] = start_summary({inventory.lineage, held.serial}, reports);
      CommitSummary& commit = store.commits[held.serial];
      if (held.writer != no_claim) commit.writer = held.writer;
      commit.is_confirmed |= held.is_confirmed != 0;
      if (held.has_origin != 0) commit.survivors.at(rank + held.origin_offset) = rank;
    }
  }
  for (auto& [serial, commit] : store.commits) {
    if (!commit.manifest.pieces.empty())
      commit.ranks_without_blocks = find_ranks_without_blocks(by_rank, serial);
  }
  return store;
}

const CommitSummary* StoreSummary::newest_whole() const {
  for (const auto& [serial, commit] : commits) {
    const Manifest& manifest = commit.manifest;
    if (!manifest.is_sequel() && manifest.phases >= confirmed_phases && commit.is_whole)
      return &commit;
  }
  return nullptr;
}

}  // namespace relay::state
