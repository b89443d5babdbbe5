// What one process pushed, pulled and was told. On disk it is two files:
//
//   NAME.events   one line of JSON for each rare event, written as it happens
//   NAME.epochs   for each epoch an EpochHead, and then two arrays of counts, by rank: items pushed
//                 and items pulled. The process counts straight into a mapping of this file.
//
// So the kernel holds the whole record at every instant, and SIGKILL takes nothing from it.
#pragma once

#include <cstdint>
#include <filesystem>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "clock.hpp"
#include "ranks.hpp"
#include "record/commit.hpp"
#include "record/item.hpp"
#include "record/lineup.hpp"
#include "relay/base/outcome.hpp"

namespace chaos {

using Count = std::uint32_t;

struct EpochHead {
  /// The length of each array. Zero marks the end of the file.
  std::uint32_t job_size = 0;
  std::uint16_t generation = 0;
  relay::Status outcome = relay::Status::working;
  std::uint8_t padding = 0;
  /// How many items had been pulled at the latest call of advance(), and so were delivered.
  std::uint64_t delivered = 0;
  /// Just before the call of advance() that first closed, and the one that last delivered.
  Seconds closed_at = never;
  Seconds delivered_at = 0;
  /// Just after advance() returned the outcome.
  Seconds ended_at = never;
};

struct Epoch : EpochHead {
  std::vector<Count> pushed;
  /// Of each sender's items, how many came intact and in order. Any other is a Stray.
  std::vector<Count> pulled;
};

struct Stray {
  /// Epochs count from 1 in each generation.
  int epoch = 0;
  Rank from = 0;
  /// The sequence number that was due.
  Count expected = 0;
  Item item;
};

/// A failure, or a refusal to start or to regroup.
struct Notice {
  Seconds at = 0;
  /// For a failure: the epoch, and the reason as relay::to_string() has it.
  int epoch = 0;
  std::string reason;
  /// Ranks of the generation, or launch ranks if the job never formed.
  Ranks lost;
  std::string message;
};

/// A process's time in one generation.
struct Stint {
  /// Among the records of one read_records(), equal lineups are one object.
  std::shared_ptr<const Lineup> lineup;
  Rank rank = 0;
  Seconds joined_at = 0;
  bool has_finished_an_epoch = false;
  std::vector<Epoch> epochs;
  std::vector<Stray> strays;
  std::optional<Notice> failure;
  std::optional<Notice> refusal;

  // Only if it keeps state. Each restore, and each phase with its commit, also counts as an epoch.
  std::optional<int> node;
  /// The generation had not failed when the process came to make its State.
  bool has_begun_soundly = false;
  std::vector<CommitSeen> commits;
  /// The name of the Moment whose step failed, if it was one of those.
  std::string failed_step;
};

struct Identity {
  Rank launch_rank = 0;
  int pid = 0;
  int launcher_pid = 0;
  Seconds timeout = 0;
  Seconds pause_limit = never;
  bool takes_detours = true;
};

struct Record : Identity {
  Seconds started_at = 0;
  std::optional<Notice> failure_to_start;
  std::optional<StateSettings> state;
  std::vector<Stint> stints;
  /// What it did to itself on orders, as lines of a fault log.
  std::vector<std::string> own_faults;
  /// When it began to leave in good order.
  Seconds left_at = never;
};

/// The .events files in a directory and below it.
std::vector<std::filesystem::path> find_records(const std::filesystem::path& directory);

/// A record without its epochs. Nothing if the process has yet to write its first line.
std::optional<Record> read_events(const std::filesystem::path& events_file);

/// All the records in those directories, in the order in which their processes started.
std::vector<Record> read_records(const std::vector<std::filesystem::path>& directories);

}  // namespace chaos
