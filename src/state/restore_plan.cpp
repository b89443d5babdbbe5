#include "state/restore_plan.hpp"

#include <algorithm>
#include <functional>
#include <map>

#include "os/text.hpp"
#include "relay/updates/key.hpp"

namespace relay::state {
namespace {

constexpr Rank nobody = -1;

struct Candidate {
  Manifest manifest;
  /// By shard: who would deal it out.
  std::vector<Rank> dealers;
  std::vector<std::uint64_t> ratings;
  /// By origin.
  std::map<Rank, Progress> salvaged;
  bool is_confirmed = false;
  Claim writer = no_claim;

  bool is_whole() const { return std::ranges::count(dealers, nobody) == 0; }
};

/// By serial, the newest first.
using Candidates = std::map<std::uint64_t, Candidate, std::greater<>>;

/// The lowest is the best dealer of a shard. A salvaged part must come whole from those that have
/// it, since its copies are older. Otherwise each deals its own, and those of the lost are shared.
std::uint64_t rate_dealer(Rank rank, const Inventory::Commit& held, ShardId shard) {
  const Rank origin = held.manifest.origin_of(shard);
  if (held.has_salvaged(origin)) return 0;
  if (origin == held.origin) return 1;
  return 2 + detail::hash_key(detail::hash_key(shard + 1) + rank) / 2;
}

Candidates find_candidates(std::span<const Inventory> by_rank) {
  Candidates candidates;
  for (Rank rank = 0; rank < std::ssize(by_rank); ++rank) {
    for (const Inventory::Commit& held : by_rank[rank].commits) {
      Candidate& candidate = candidates[held.manifest.serial];
      candidate.manifest = held.manifest;
      candidate.dealers.resize(held.manifest.shard_count(), nobody);
      candidate.ratings.resize(held.manifest.shard_count(), UINT64_MAX);
      candidate.writer = held.writer;
      candidate.is_confirmed |= held.is_confirmed;
      for (const auto& [origin, progress] : held.salvaged) {
        candidate.salvaged[static_cast<Rank>(origin)] = progress;
      }
      for (const ShardId shard : held.shards) {
        const std::uint64_t rating = rate_dealer(rank, held, shard);
        if (rating >= candidate.ratings.at(shard)) continue;
        candidate.ratings[shard] = rating;
        candidate.dealers[shard] = rank;
      }
    }
  }
  return candidates;
}

const Candidate* newest_whole(const Candidates& candidates,
                              std::optional<std::uint64_t> confirmed) {
  for (const auto& [serial, candidate] : candidates) {
    if (candidate.is_whole() && candidate.manifest.phases >= confirmed) return &candidate;
  }
  return nullptr;
}

Attempt attempt_of(const Candidate& candidate) {
  Attempt attempt{{}, candidate.manifest.ranks, {}};
  std::uint64_t digest = 0;
  for (Rank origin = 0; origin < attempt.ranks; ++origin) {
    const auto found = candidate.salvaged.find(origin);
    if (found == candidate.salvaged.end()) {
      attempt.lost.push_back(origin);
      continue;
    }
    digest += found->second.digest;
    if (found->second.rounds_done >= attempt.progress.rounds_done) {
      // A round that was done for anyone has been applied by all (P3).
      attempt.progress = found->second;
    }
  }
  attempt.progress.digest = digest;
  return attempt;
}

void take_from_memory(RestorePlan& plan, const Candidate& candidate) {
  plan.choice.manifest = candidate.manifest;
  if (!candidate.salvaged.empty()) plan.choice.manifest.attempts.push_back(attempt_of(candidate));
  plan.choice.source = Source::memory;
  for (ShardId shard = 0; shard < candidate.dealers.size(); ++shard) {
    const Rank dealer = candidate.dealers[shard];
    if (dealer != nobody) plan.tasks_by_rank[dealer].push_back({shard});
  }
}

/// The new commit's shards have the same numbers then, and most are much like the old.
void list_copies(RestorePlan& plan, std::span<const Inventory> by_rank) {
  const Manifest& manifest = plan.choice.manifest;
  if (manifest.ranks != std::ssize(by_rank)) return;
  for (Rank rank = 0; rank < manifest.ranks; ++rank) {
    for (const Inventory::Commit& held : by_rank[rank].commits) {
      if (held.manifest.serial != manifest.serial) continue;
      for (const ShardId shard : held.shards) {
        const Rank origin = manifest.origin_of(shard);
        if (origin == rank || held.has_salvaged(origin)) continue;
        plan.copies_by_rank[origin].push_back({shard, rank});
      }
    }
  }
}

void take_first_values(RestorePlan& plan, const Candidates& candidates) {
  for (const auto& [serial, candidate] : candidates) {
    if (!candidate.is_confirmed || candidate.manifest.phases > 0) continue;
    plan.choice.source = Source::first_values;
    plan.choice.manifest = candidate.manifest;
    plan.choice.manifest.attempts.clear();
    return;
  }
  if (plan.choice.first_state.serial == 0) return;
  plan.choice.source = Source::first_values;
  plan.choice.manifest = plan.choice.first_state;
  plan.choice.manifest.attempts.clear();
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
void take_from_disk(RestorePlan& plan, std::span<const Inventory> by_rank,
                    const WrittenCommit& commit, const Candidate* held) {
  plan.choice.manifest = commit.manifest;
  if (held != nullptr) take_from_memory(plan, *held);
  plan.choice.source = held != nullptr ? Source::both : Source::disk;
  plan.choice.writer = commit.writer;
  const std::vector<Rank> earlier = find_earlier_dealers(by_rank, commit);
  for (ShardId shard = 0; shard < commit.extents.size(); ++shard) {
    if (held != nullptr && held->dealers.at(shard) != nobody) continue;
    const std::size_t rank = earlier[shard] != nobody
                                 ? earlier[shard]
                                 : choose_reader(commit.manifest, shard, by_rank.size());
    plan.tasks_by_rank[rank].push_back({shard, /*is_on_disk=*/1, commit.extents[shard]});
  }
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

}  // namespace

Inventory take_inventory(const Store& store, const Setup& setup) {
  Inventory inventory{{}, store.confirmed_phases, store.claims, setup};
  inventory.first_state = store.first_state;
  inventory.lineage = store.lineage;
  inventory.dealt_serial = store.dealt.serial;
  inventory.dealt_writer = store.dealt.writer;
  for (const auto& [shard, bytes] : store.dealt.shards) inventory.dealt_shards.push_back(shard);
  for (const auto& [serial, held] : store.commits) {
    inventory.commits.push_back(
        {held.manifest, held.origin, {}, held.salvaged, held.is_confirmed, held.writer});
    for (const auto& [shard, bytes] : held.shards) inventory.commits.back().shards.push_back(shard);
  }
  return inventory;
}

void require_same_setup(std::span<const Inventory> by_rank) {
  const Setup& first = by_rank.front().setup;
  for (Rank rank = 1; rank < std::ssize(by_rank); ++rank) {
    const Setup& other = by_rank[rank].setup;
    const auto require_same = [&](auto Setup::*field, const char* what) {
      if (other.*field == first.*field) return;
      throw MisuseError(concat("its State differs from that of rank ", rank, " in ", what,
                               ". All processes must keep the same containers, and equal values, "
                               "with the same options"));
    };
    require_same(&Setup::has_directory, "the option directory");
    require_same(&Setup::copies, "the option copies");
    require_same(&Setup::may_start_afresh, "the option may_start_afresh");
    require_same(&Setup::places, "which containers are scratch");
    require_same(&Setup::label, "its types or sizes");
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

std::optional<WholeCommit> newest_in_memory(std::span<const Inventory> by_rank) {
  const Candidates candidates = find_candidates(by_rank);
  const Candidate* const newest = newest_whole(candidates, most_confirmed(by_rank));
  if (newest == nullptr) return std::nullopt;
  return WholeCommit{newest->manifest, newest->is_confirmed};
}

RestorePlan plan_restore(std::span<const Inventory> by_rank,
                         const std::optional<Directory>& directory, bool may_start_afresh) {
  const Candidates candidates = find_candidates(by_rank);
  RestorePlan plan;
  plan.tasks_by_rank.resize(by_rank.size());
  plan.copies_by_rank.resize(by_rank.size());
  const std::uint64_t serial_on_disk = directory ? directory->highest_serial() : 0;
  plan.choice.next_serial =
      1 + std::max(candidates.empty() ? 0 : candidates.begin()->first, serial_on_disk);
  plan.choice.first_state = latest_first_state(by_rank);
  plan.choice.lineage = std::ranges::max_element(by_rank, {}, &Inventory::lineage)->lineage;
  const std::optional<std::uint64_t> confirmed = most_confirmed(by_rank);

  const Candidate* const newest = newest_whole(candidates, confirmed);
  if (newest != nullptr && newest->manifest.serial >= serial_on_disk) {
    take_from_memory(plan, *newest);
    list_copies(plan, by_rank);
    plan.choice.is_written = directory && has_phases_of(*directory, newest->manifest);
    return plan;
  }
  if (const auto written = directory ? directory->newest() : std::nullopt) {
    const auto held = candidates.find(written->manifest.serial);
    const bool is_held = held != candidates.end() && held->second.writer == written->writer;
    take_from_disk(plan, by_rank, *written, is_held ? &held->second : nullptr);
  } else {
    take_first_values(plan, candidates);
  }

  plan.choice.goes_back = confirmed ? plan.choice.manifest.phases < *confirmed : !directory;
  if (may_start_afresh) return plan;
  if (!confirmed && !directory) {
    report_gone("all the processes that knew of it, or knew that there was none, have been lost");
  }
  if (plan.choice.manifest.phases < confirmed) {
    report_gone(
        concat("every copy of some of it was lost, with ", *confirmed, " phase(s) committed"));
  }
  // It may have been done for a process that is lost. In a directory, it would then be there.
  const auto has_phases = [](const auto& numbered) { return numbered.second.manifest.phases > 0; };
  if (!directory && std::ranges::any_of(candidates, has_phases)) {
    report_gone("every copy of some of its first commit was lost");
  }
  return plan;
}

}  // namespace relay::state
