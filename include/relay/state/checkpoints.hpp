// Where a program's commits are held: in the memory of its processes, and perhaps in a directory.
#pragma once

#include <chrono>
#include <cstddef>
#include <cstdint>
#include <filesystem>
#include <memory>
#include <optional>
#include <string>

#include "relay/base/options.hpp"

namespace relay {

namespace state {
struct Store;
}

/// What a job does with the commits that an earlier job has left in its directory.
class Resume {
 public:
  /// It is refused if its Checkpoints has one, and leaves that as it is.
  static Resume never() { return {false, 0}; }
  /// It goes on from them, and is refused unless the directory as a whole has that many phases.
  /// Part of a resumable phase will do for 1. Throws MisuseError for 0.
  static Resume at_least(std::uint64_t phases);
  /// It goes on from whatever is there, or starts afresh. The Checkpoints needs a name.
  static Resume any() { return {true, 0}; }

  bool goes_on() const { return goes_on_; }
  std::uint64_t least_phases() const { return least_phases_; }

 private:
  Resume(bool goes_on, std::uint64_t least_phases)
      : goes_on_(goes_on), least_phases_(least_phases) {}

  bool goes_on_;
  std::uint64_t least_phases_;
};

/// They must be the same in every process.
struct CheckpointOptions {
  /// How many nodes may be lost at once. As many others hold a copy of each part, or its parity. A
  /// job with too few nodes gives the rest to other processes. See journal/95-where-copies-go.md.
  /// Without it, RELAY_COPIES counts, or else 2.
  std::optional<int> copies = {};
  /// If set, a commit is also written here, and a new job can `resume` from it. Every process must
  /// see the same directory, and one job at a time may use it: the one that has restored last.
  /// A relative path starts from the working directory in which the Checkpoints is made.
  /// Commits then outlive the job, and more losses than `copies`. Neither that gain nor its cost
  /// was measured (journal/74-what-a-commit-costs.md). It is off because it needs a shared file
  /// system. Set it if a new job must be able to go on. See journal/68-when-a-commit-counts.md.
  std::filesystem::path directory = {};
  /// For a program that can make everything again: if the last commit is gone, a restore finds
  /// nothing, as in a new job, instead of failing.
  /// The job then goes on; the gain was not measured. It is off so that confirmed commits are never
  /// dropped in silence. See journal/bugs/257-more-losses-than-copies.md.
  bool may_start_afresh = false;
  /// For the conveyor that carries the copies.
  ConveyorOptions conveyor = {};
  /// A container whose parts have this size on average gets parity instead of copies, if the job
  /// has `copies` + 2 nodes. That takes far less memory and traffic, but a loss takes more to
  /// repair. From 30 nodes on, the parts of one node count together. See
  /// journal/133-a-code-for-large-parts.md.
  std::size_t large_part_bytes = std::size_t{2} << 20;
  /// Says whose commits these are, such as a sample's. No restore brings a commit of another name,
  /// and each name has its own subfolder in a directory. A job with more than one Checkpoints
  /// must name them all, and use each name once.
  std::string name = {};
  /// Without it, RELAY_RESUME counts, which is a number of phases or `any`, or else never().
  std::optional<Resume> resume = {};
  /// For one that has commits from before it had a name: the folder of those, inside the directory.
  /// That is ".", or "checkpoints-2" for a program's second Checkpoints, and so on.
  std::string subfolder = {};
  /// A commit of format 1 or 2 can't show whether a struct's fields have changed places, so one
  /// with a struct opens only with this. It vouches that no stored struct has been edited since.
  /// See journal/1700-going-on-only-when-told.md.
  bool trusts_old_structs = false;
  /// How long a resumable phase works between two commits of its finished slices. Without it,
  /// RELAY_COMMIT_INTERVAL_S counts, or else Relay goes by what a commit costs and how often losses
  /// come. See journal/1870-a-long-phase-commits-its-slices.md.
  std::optional<std::chrono::milliseconds> commit_interval = {};
  /// How long a host with notice waits for the next commit to begin. That commit and the hand-over
  /// must fit into the rest of its time. Without it, RELAY_NOTICE_WAIT_S counts, or else 15 s,
  /// which is half of what Kubernetes gives.
  std::optional<std::chrono::milliseconds> notice_wait = {};
};

/// It must outlive the regroups, so make it outside Job::run_with_recovery(). A State fills it.
/// Job::leave() hands over what it holds, so a process that leaves early must keep it until then.
class Checkpoints {
 public:
  explicit Checkpoints(CheckpointOptions options = {});
  Checkpoints(const Checkpoints&) = delete;
  Checkpoints& operator=(const Checkpoints&) = delete;
  ~Checkpoints();

  /// What this process holds now, of its own data and of others'.
  std::size_t held_bytes() const;

  static constexpr int default_weight = 100;
  /// From the next restore on, this process's share of the keys is in proportion to this, which is
  /// 1 to 10,000. It counts for hash maps, and for arrays with UpdateOptions::keeps_owners.
  void set_weight(int weight);

 private:
  friend class State;

  std::shared_ptr<state::Store> store_;
};

}  // namespace relay
