// The processes that make one attempt together, and what each of them keeps an eye on meanwhile:
// the job's health, its own memory, and the progress line.
#pragma once

#include <optional>
#include <vector>

#include "relay/relay.hpp"
#include "system/memory.hpp"
#include "team/job_failed.hpp"
#include "team/progress.hpp"

namespace kmer {

/// The rank that collects results and speaks for the job. After a regroup it may be another
/// process.
inline constexpr relay::Rank lead = 0;

class Team {
 public:
  Team(const relay::Job& job, const MemoryGuard& memory, std::optional<Step> fatal_step,
       bool is_quiet);

  const relay::Job& job() const { return job_; }
  relay::Rank rank() const { return rank_; }
  int size() const { return size_; }
  bool is_lead() const { return rank_ == lead; }

  /// Carries one epoch after another.
  relay::ByteConveyor& conveyor() { return conveyor_; }

  /// Ends the current step, and begins the next if there is one.
  void move_to(std::optional<Step> next);
  /// How much of this step this process has done. Also does attend().
  void report(std::uint64_t done, std::uint64_t total);
  /// Call it often; it is cheap. Throws if the job has failed or memory is short.
  void attend();

  const std::vector<Progress::Timing>& timings() const { return progress_.timings(); }

  const MemoryGuard& memory() const { return memory_; }

 private:
  void die_if_drilled() const;

  relay::Job job_;
  relay::Rank rank_;
  int size_;
  relay::ByteConveyor conveyor_;
  const MemoryGuard& memory_;
  std::optional<Step> fatal_step_;
  Progress progress_;
  Clock::time_point next_check_;
};

}  // namespace kmer
