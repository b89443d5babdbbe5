// The processes that make one attempt together, and what each of them keeps an eye on meanwhile:
// the job's health, its own memory, and the progress line.
#pragma once

#include <algorithm>
#include <atomic>
#include <functional>
#include <optional>
#include <vector>

#include "crew/crew.hpp"
#include "libraries.hpp"
#include "relay/relay.hpp"
#include "system/memory.hpp"
#include "team/job_failed.hpp"
#include "team/progress.hpp"

namespace kmer {

class Team final : public Crew {
 public:
  Team(const relay::Job& job, const MemoryGuard& memory, ErrorGuard& errors,
       std::optional<Step> fatal_step, bool is_quiet);

  /// Ends the current step, and begins the next if there is one.
  void move_to(std::optional<Step> next);
  /// How much of this step this process has done. Also does attend().
  void report(std::uint64_t done, std::uint64_t total) override;
  /// Call it often; it is cheap. Throws if the job has failed or memory is short.
  void attend() override;
  void attend_in_epoch() override;

  /// Attends while `call`, which must not use the team, waits for a disk. After some pause
  /// limits it stops, so that a disk that never answers counts as a pause. Those start again
  /// whenever the call changes `progress`.
  void attend_during(const std::function<void()>& call,
                     const std::atomic<std::uint64_t>& progress = {}) override;

  /// Both are collective. Between them, attend() shows Relay that this process is at work, which a
  /// pause limit would otherwise take for a pause. It does so by advancing an empty epoch.
  void start_pulse(Seconds pause_limit);
  void stop_pulse();

  /// For a call of a relay::State, in which nothing attends. It keeps the call to the limits on
  /// memory, and throws JobFailed if the call fails.
  void run_state_call(const std::function<relay::Status()>& call);

  /// See ErrorGuard::run().
  void abort_on_error(const std::function<void()>& work) { errors_.run(job(), work); }

  const std::vector<Progress::Timing>& timings() const { return progress_.timings(); }

  const MemoryGuard& memory() const { return memory_; }
  int processes_on_host() const { return processes_on_host_; }
  /// How much more memory this process may take.
  std::uint64_t room_bytes() const { return memory_.room_bytes(processes_on_host_); }
  /// --max-memory would still count the freed pieces.
  void return_freed_memory_if_limited() const override {
    if (memory_.limit_bytes()) return_freed_memory();
  }

 private:
  void admit_memory(std::size_t bytes) const override;
  void take_memory(void* memory, std::size_t bytes) const override;
  bool is_check_due();
  void check_self();
  void die_if_drilled() const;

  int processes_on_host_;
  std::optional<relay::ByteConveyor> pulse_;
  Seconds pause_limit_{};
  const MemoryGuard& memory_;
  ErrorGuard& errors_;
  std::optional<Step> fatal_step_;
  Progress progress_;
  Clock::time_point next_check_;
};

/// As std::ranges::sort(), and it attends meanwhile.
template <typename T, typename KeyOf = std::identity>
void sort_attending(Team& team, std::vector<T>& items, KeyOf key_of = {}) {
  const auto is_less = [&team](const auto& one, const auto& other) {
    team.tick();
    return one < other;
  };
  std::ranges::sort(items, is_less, key_of);
}

}  // namespace kmer
