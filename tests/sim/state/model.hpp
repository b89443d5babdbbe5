// Processes, generations and epochs as docs/guarantees.md describes them, with none of the real
// ones' machinery. Job and ConveyorBase name the first two classes, and model_job.cpp and
// model_conveyor.cpp define their members in place of the library's.
#pragma once

#include <cstddef>
#include <cstdint>
#include <deque>
#include <map>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "check/commits.hpp"
#include "fiber.hpp"
#include "job/custody.hpp"
#include "relay/base/outcome.hpp"

namespace relay::sim {

/// Counts the scheduler's choices. It is the only clock.
using Turn = std::int64_t;

struct Epoch {
  struct Buffer {
    Rank from = 0;
    Turn arrives_at = 0;
    std::vector<std::byte> items;
  };

  explicit Epoch(int job_size) : by_target(job_size), is_closed(job_size) {}

  /// In the order sent.
  std::vector<std::deque<Buffer>> by_target;
  std::vector<bool> is_closed;
  int undelivered_buffers = 0;
  /// From then on, anyone may be told `done`.
  bool is_complete = false;
  std::vector<const Process*> told_done;
  /// Once a failure is settled: whether those who stay get `done` all the same.
  bool is_done_for_survivors = false;
};

}  // namespace relay::sim

namespace relay {

class Process {
 public:
  bool is_running() const { return !is_killed && !fiber->has_returned(); }
  bool is_lost() const { return is_killed || is_cut_off || has_left; }

  std::uint64_t id = 0;
  int node = 0;
  std::shared_ptr<Generation> generation;
  int first_generation = 0;
  std::vector<std::uint64_t> claims_heard;
  state::Custody custody;
  std::int64_t checkpoints_made = 0;
  /// It will leave after its next commit or failure, or in some scenarios its next restore.
  bool has_notice = false;
  /// At a commit, so that it need not regroup.
  bool has_handed_over = false;
  bool asks_for_hand_over = false;
  bool has_left = false;
  bool is_killed = false;
  bool is_cut_off = false;
  bool is_regrouping = false;
  /// Only then can an allocation be refused. The models would not survive that.
  bool is_in_library = false;
  /// It was refused an allocation, and has not been told of an abort since.
  bool has_untold_error = false;
  bool was_refused = false;
  /// What it does now may be given up in silence.
  bool can_do_without = false;
  /// How often it has looked whether a host is leaving.
  std::uint64_t looks_for_notice = 0;
  sim::Turn paused_until = 0;
  int conveyors_made = 0;
  std::optional<sim::Fiber> fiber;
};

class Generation {
 public:
  Rank rank_of(const Process& process) const;

  /// Of the job, and of all in the run.
  int number = 0;
  std::size_t serial = 0;
  /// If there are any, it begins with a hand-over.
  std::size_t leavers = 0;
  bool begins_with_catch_up = false;
  /// By rank.
  std::vector<Process*> members;
  std::vector<int> nodes;
  std::vector<std::string> hosts;
  std::vector<std::optional<Rank>> previous_ranks;
  std::vector<chaos::StateRecord::Member> records;
  /// By conveyor and epoch, which count in each process.
  std::map<std::pair<int, int>, sim::Epoch> epochs;

  /// Set by the first fault or abort. Until then, epochs may still become complete.
  std::optional<sim::Turn> settles_at;
  std::vector<std::pair<const Process*, Failure>> aborts;
  std::optional<Failure> failure;
  /// By rank, once there is a failure.
  std::vector<sim::Turn> told_at;
  bool has_disk_failed = false;
};

}  // namespace relay
