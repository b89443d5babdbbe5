#include "state/restore_plan.hpp"

#include <algorithm>
#include <utility>

#include "os/text.hpp"
#include "state/owners.hpp"
#include "state/tolerance.hpp"

namespace relay::state {
namespace {

void take_manifest(RestorePlan::Choice& choice, Source source, const Manifest& manifest) {
  choice.source = source;
  choice.manifest = manifest;
  choice.half_done = manifest.half_done;
}

/// By container, going by the parts of those that are left.
std::vector<std::uint64_t> estimate_entries(const CommitSummary& commit) {
  const std::size_t origins =
      commit.survivors.size() - std::ranges::count(commit.survivors, nobody);
  std::vector<std::uint64_t> entries;
  for (const std::uint64_t sum : commit.survivors_entries)
    entries.push_back(origins == 0 ? 0 : sum / origins * commit.manifest.ranks);
  return entries;
}

/// The one with the owners that the program saw last. For that, it need not be whole.
const CommitSummary* last_seen(const StoreSummary& store, const CommitSummary* commit) {
  for (const auto& [serial, held] : store.commits) {
    if (held.is_confirmed || &held == commit) return &held;
  }
  return nullptr;
}

/// `latest` is null unless a commit in memory says who had which keys.
void choose_owners(RestorePlan::Choice& choice, std::span<const Inventory> by_rank,
                   const CommitSummary* latest, const Circumstances& job) {
  choice.owners = job.owners;
  if (std::ranges::any_of(by_rank, &Inventory::needs_same_owners)) return;
  const auto size = static_cast<Rank>(by_rank.size());
  std::vector<detail::PartitionMap::Member> members;
  for (const Inventory& held : by_rank) members.push_back({std::nullopt, held.weight});
  detail::SharedPartitionMap before;
  if (latest != nullptr) {
    before = decode_owners(latest->manifest.owners, latest->manifest.ranks);
    for (Rank origin = 0; origin < latest->manifest.ranks; ++origin) {
      const Rank rank = latest->survivors[origin];
      if (rank != nobody) members[rank].previous_rank = origin;
    }
  } else {
    if (std::ranges::count(by_rank, by_rank.front().weight, &Inventory::weight) == size) return;
    choice.must_weigh_again = choice.source != Source::disk;
    if (choice.must_weigh_again) return;
    before = detail::fresh_map(size);
    for (Rank rank = 0; rank < size; ++rank) members[rank].previous_rank = rank;
  }
  choice.owners = encode_owners(before->rebalanced(members));
}

void take_first_values(RestorePlan& plan, const StoreSummary& store) {
  const auto is_first = [](const auto& numbered) {
    return numbered.second.is_confirmed && numbered.second.manifest.phases == 0;
  };
  const auto first = std::ranges::find_if(store.commits, is_first);
  if (first == store.commits.end() && plan.choice.first_state.serial == 0) return;
  plan.choice.source = Source::first_values;
  plan.choice.manifest =
      first != store.commits.end() ? first->second.manifest : plan.choice.first_state;
}

/// Returns what last_seen() does, if any of the commit is in memory.
const CommitSummary* take_from_disk(RestorePlan& plan, std::span<const Inventory> by_rank,
                                    const StoreSummary& store) {
  const WrittenCommit& commit = plan.written;
  const auto found = store.commits.find(commit.manifest.serial);
  const bool is_held = found != store.commits.end() && found->second.writer == commit.writer;
  take_manifest(plan.choice, is_held ? Source::both : Source::disk,
                is_held ? found->second.manifest : commit.manifest);
  plan.choice.writer = commit.writer;
  plan.choice.is_partly_held =
      is_held || std::ranges::any_of(by_rank, &Inventory::has_dealt_shards);
  return is_held ? last_seen(store, &found->second) : nullptr;
}

bool has_phases_of(const Directory& directory, const Manifest& manifest) {
  try {
    const std::optional<WrittenCommit> written = directory.newest();
    return written && written->manifest.phases == manifest.phases;
  } catch (const Error&) {
    return false;  // It is damaged, and the commit from memory replaces it.
  }
}

[[noreturn]] void report_gone(const std::string& why) {
  throw Error("the committed state is gone: " + why +
              ". Start the job again, with more copies or a directory for its checkpoints");
}

void take_from_memory(RestorePlan::Choice& choice, const CommitSummary& commit,
                      const std::optional<Directory>& directory, int nodes) {
  take_manifest(choice, Source::memory, commit.manifest);
  choice.is_written = directory && has_phases_of(*directory, commit.manifest);
  choice.entries = estimate_entries(commit);
  const bool must_be_written =
      directory && !choice.is_written && commit.manifest.is_worth_writing();
  // Without copies, a sequel would not outlive the next loss.
  choice.repair.restores_redundancy =
      choice.repair.copies > 0 && !must_be_written &&
      can_be_repaired(commit.manifest.nodes, nodes, choice.repair.copies);
  choice.repair.ranks_without_blocks = commit.ranks_without_blocks;
}

}  // namespace

std::size_t spread_shard(const Manifest& manifest, ShardId shard, std::size_t takers) {
  const std::size_t place = manifest.origin_of(shard) * shards_per_part + shard % shards_per_part;
  return place * takers / (manifest.ranks * shards_per_part);
}

RestorePlan plan_restore(std::span<const Inventory> by_rank, const StoreSummary& store,
                         const std::optional<Directory>& directory, const Circumstances& job) {
  RestorePlan plan;
  plan.choice.repair.copies = copies_in(job.options);
  const std::uint64_t serial_on_disk = directory ? directory->highest_serial() : 0;
  plan.choice.next_serial =
      1 + std::max(store.commits.empty() ? 0 : store.commits.begin()->first, serial_on_disk);
  plan.choice.first_state = store.first_state;
  const std::optional<std::uint64_t> confirmed = store.confirmed_phases;

  const CommitSummary* const newest = store.newest_whole();
  if (newest != nullptr && newest->manifest.serial >= serial_on_disk) {
    take_from_memory(plan.choice, *newest, directory, job.nodes);
    choose_owners(plan.choice, by_rank, last_seen(store, newest), job);
    return plan;
  }
  const CommitSummary* latest = nullptr;
  if (auto written = directory ? directory->newest() : std::nullopt) {
    plan.written = std::move(*written);
    latest = take_from_disk(plan, by_rank, store);
  } else {
    take_first_values(plan, store);
  }
  choose_owners(plan.choice, by_rank, latest, job);

  plan.choice.goes_back = confirmed ? plan.choice.manifest.phases < *confirmed : !directory;
  if (job.options.may_start_afresh) return plan;
  if (!confirmed && !directory) {
    report_gone(
        "all the processes that knew which commit is of this Checkpoints, or knew that there was "
        "none, have been lost");
  }
  if (plan.choice.manifest.phases < confirmed) {
    report_gone(
        concat("every copy of some of it was lost, with ", *confirmed, " phase(s) committed"));
  }
  // It may have been done for a process that is lost. In a directory, it would then be there.
  const auto has_phases = [](const auto& numbered) { return numbered.second.manifest.phases > 0; };
  if (!directory && std::ranges::any_of(store.commits, has_phases)) {
    report_gone("every copy of some of its first commit was lost");
  }
  return plan;
}

std::vector<std::vector<Reading>> plan_readings(const WrittenCommit& commit,
                                                std::span<const ShardsAtHand> by_rank) {
  std::vector<Rank> readers(commit.extents.size());
  for (ShardId shard = 0; shard < readers.size(); ++shard)
    readers[shard] = static_cast<Rank>(spread_shard(commit.manifest, shard, by_rank.size()));
  for (Rank rank = 0; rank < std::ssize(by_rank); ++rank) {
    for (const ShardId shard : by_rank[rank].dealt) readers.at(shard) = rank;
  }
  for (const ShardsAtHand& known : by_rank) {
    for (const ShardId shard : known.in_memory) readers.at(shard) = nobody;
  }
  std::vector<std::vector<Reading>> readings(by_rank.size());
  for (ShardId shard = 0; shard < readers.size(); ++shard) {
    if (readers[shard] != nobody)
      readings[readers[shard]].push_back({shard, commit.extents[shard]});
  }
  return readings;
}

}  // namespace relay::state
