#include "state/restore_plan.hpp"

#include <algorithm>

#include "os/text.hpp"
#include "relay/updates/key.hpp"
#include "state/owners.hpp"

namespace relay::state {
namespace {

using From = RestorePlan::Task::From;

/// Each deals its own, and those of the lost are shared.
Rank choose_dealer(std::span<const Rank> holders, Rank survivor, ShardId shard) {
  if (std::ranges::count(holders, survivor) > 0) return survivor;
  return holders[detail::hash_key(shard + 1) % holders.size()];
}

void take_from_memory(RestorePlan& plan, const Census& commit, RepairPlan repair) {
  plan.choice.source = Source::memory;
  plan.choice.manifest = commit.manifest;
  plan.choice.half_done = commit.manifest.half_done;
  for (ShardId shard = 0; shard < commit.manifest.shard_count(); ++shard) {
    if (!commit.has(shard)) continue;
    const std::vector<Rank>& holders = commit.shard_holders[shard];
    const Rank survivor = commit.survivors[commit.manifest.origin_of(shard)];
    const Rank dealer =
        holders.empty() ? repair.rebuilders.at(shard) : choose_dealer(holders, survivor, shard);
    plan.by_rank[dealer].tasks.push_back({shard, From::commit});
  }
  for (std::size_t rank = 0; rank < plan.by_rank.size(); ++rank) {
    plan.by_rank[rank].repair = std::move(repair.by_rank[rank]);
  }
}

/// By container, going by the parts of those that are left.
std::vector<std::uint64_t> estimate_entries(const Census& commit) {
  const std::size_t origins =
      commit.survivors.size() - std::ranges::count(commit.survivors, nobody);
  std::vector<std::uint64_t> entries;
  for (const std::uint64_t sum : commit.survivors_entries)
    entries.push_back(origins == 0 ? 0 : sum / origins * commit.manifest.ranks);
  return entries;
}

/// The one with the owners that the program saw last. For that, it need not be whole.
const Census* last_seen(const Censuses& censuses, const Census* commit) {
  for (const auto& [serial, census] : censuses) {
    if (census.is_confirmed || &census == commit) return &census;
  }
  return nullptr;
}

/// `latest` is null unless a commit in memory says who had which keys.
void choose_owners(RestorePlan::Choice& choice, std::span<const Inventory> by_rank,
                   const Census* latest, const Circumstances& job) {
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

void take_first_values(RestorePlan& plan, const Censuses& censuses) {
  const auto is_first = [](const auto& numbered) {
    return numbered.second.is_confirmed && numbered.second.manifest.phases == 0;
  };
  const auto first = std::ranges::find_if(censuses, is_first);
  if (first == censuses.end() && plan.choice.first_state.serial == 0) return;
  plan.choice.source = Source::first_values;
  plan.choice.manifest = first != censuses.end() ? first->second.manifest : plan.choice.first_state;
}

/// By shard: who has kept it from an earlier restore of the same commit, or nobody.
std::vector<Rank> find_earlier_dealers(std::span<const Inventory> by_rank,
                                       const WrittenCommit& commit) {
  std::vector<Rank> dealers(commit.extents.size(), nobody);
  for (Rank rank = 0; rank < std::ssize(by_rank); ++rank) {
    const Inventory& held = by_rank[rank];
    if (held.dealt_serial != commit.manifest.serial || held.dealt_writer != commit.writer) continue;
    for (const ShardId shard : held.dealt_shards) dealers.at(shard) = rank;
  }
  return dealers;
}

/// In runs, so that a file has few readers. Containers differ in size, so each is shared out.
std::size_t choose_reader(const Manifest& manifest, ShardId shard, std::size_t readers) {
  const std::size_t place = manifest.origin_of(shard) * shards_per_part + shard % shards_per_part;
  return place * readers / (manifest.ranks * shards_per_part);
}

/// A shard on disk is what its copies were. Only those that nobody holds are read, so that damage
/// to the others costs nothing.
/// Returns what last_seen() does, if any of the commit is in memory.
const Census* take_from_disk(RestorePlan& plan, std::span<const Inventory> by_rank,
                             const WrittenCommit& commit, const Censuses& censuses) {
  const auto found = censuses.find(commit.manifest.serial);
  const bool is_held = found != censuses.end() && found->second.writer == commit.writer;
  plan.choice.manifest = commit.manifest;
  plan.choice.half_done = commit.manifest.half_done;
  if (is_held)
    take_from_memory(plan, found->second, plan_rebuilding(found->second, by_rank.size()));
  plan.choice.source = is_held ? Source::both : Source::disk;
  plan.choice.writer = commit.writer;
  plan.name = commit.name;
  const std::vector<Rank> earlier = find_earlier_dealers(by_rank, commit);
  for (ShardId shard = 0; shard < commit.extents.size(); ++shard) {
    if (is_held && found->second.has(shard)) continue;
    const std::size_t rank = earlier[shard] != nobody
                                 ? earlier[shard]
                                 : choose_reader(commit.manifest, shard, by_rank.size());
    plan.by_rank[rank].tasks.push_back({shard, From::disk, commit.extents[shard]});
  }
  return is_held ? last_seen(censuses, &found->second) : nullptr;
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

void keep_or_replace(RestorePlan& plan, const Census& commit,
                     const std::optional<Directory>& directory, const Circumstances& job) {
  RestorePlan::Choice& choice = plan.choice;
  const std::size_t size = plan.by_rank.size();
  choice.is_written = directory && has_phases_of(*directory, commit.manifest);
  choice.entries = estimate_entries(commit);
  const bool must_be_written =
      directory && !choice.is_written && commit.manifest.is_worth_writing();
  // Without copies, a sequel would not outlive the next loss.
  choice.keeps_commit = copies_in(job.options) > 0 && !must_be_written;
  Heirs heirs{job.node_of_rank, job.launcher_of_rank, std::vector<bool>(size, true)};
  take_from_memory(plan, commit,
                   choice.keeps_commit ? plan_repair(commit, heirs, copies_in(job.options))
                                       : plan_rebuilding(commit, size));
}

}  // namespace

RestorePlan plan_restore(std::span<const Inventory> by_rank,
                         const std::optional<Directory>& directory, const Circumstances& job) {
  const Censuses censuses = take_census(by_rank);
  RestorePlan plan;
  plan.by_rank.resize(by_rank.size());
  const std::uint64_t serial_on_disk = directory ? directory->highest_serial() : 0;
  plan.choice.next_serial =
      1 + std::max(censuses.empty() ? 0 : censuses.begin()->first, serial_on_disk);
  plan.choice.first_state = latest_first_state(by_rank);
  const std::optional<std::uint64_t> confirmed = most_confirmed(by_rank);

  const Census* const newest = newest_whole(censuses, confirmed);
  if (newest != nullptr && newest->manifest.serial >= serial_on_disk) {
    keep_or_replace(plan, *newest, directory, job);
    choose_owners(plan.choice, by_rank, last_seen(censuses, newest), job);
    return plan;
  }
  const Census* latest = nullptr;
  if (const auto written = directory ? directory->newest() : std::nullopt) {
    latest = take_from_disk(plan, by_rank, *written, censuses);
  } else {
    take_first_values(plan, censuses);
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
  if (!directory && std::ranges::any_of(censuses, has_phases)) {
    report_gone("every copy of some of its first commit was lost");
  }
  return plan;
}

}  // namespace relay::state
