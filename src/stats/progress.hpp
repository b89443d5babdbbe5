// How far a process's State has got. The application's thread writes, and the control thread reads.
#pragma once

#include <chrono>
#include <cstdint>
#include <mutex>
#include <optional>
#include <tuple>
#include <utility>

#include "os/clock.hpp"

namespace relay::insight {

struct ProgressReading {
  /// Of the last commit or restore: whole phases, and finished slices of the next.
  std::uint64_t phases = 0;
  std::uint64_t committed_slices = 0;
  /// Nothing if this process has only restored that commit.
  std::optional<std::uint64_t> commit_age_ms{};

  /// The rest is of a resumable phase, and 0 outside one.
  std::uint64_t slices = 0;
  std::uint64_t processes = 0;
  /// In the whole job: when this attempt began, and at the last stop.
  std::uint64_t finished_at_first = 0;
  std::uint64_t finished = 0;
  /// By this process, since that stop.
  std::uint64_t made = 0;
  std::uint64_t attempt_age_ms = 0;

  static auto fields(auto& self) {
    return std::tie(self.phases, self.committed_slices, self.commit_age_ms, self.slices,
                    self.processes, self.finished_at_first, self.finished, self.made,
                    self.attempt_age_ms);
  }
};

class ProgressBoard {
 public:
  /// Also for a restore.
  void note_commit(std::uint64_t phases, std::uint64_t slices) {
    const std::scoped_lock lock{mutex_};
    const std::pair before{latest_.phases, latest_.committed_slices};
    if (has_state_ && before < std::pair{phases, slices}) committed_at_ = Clock::now();
    if (before > std::pair{phases, slices}) committed_at_.reset();
    if (phases != latest_.phases) latest_ = {};
    latest_.phases = phases;
    latest_.committed_slices = slices;
    has_state_ = true;
  }

  void begin_slices(std::uint64_t slices, std::uint64_t finished, std::uint64_t processes) {
    const std::scoped_lock lock{mutex_};
    latest_ = {latest_.phases, latest_.committed_slices, {}, slices, processes, finished, finished};
    began_at_ = Clock::now();
  }
  void note_slices(std::uint64_t finished, std::uint64_t made) {
    const std::scoped_lock lock{mutex_};
    latest_.finished = finished;
    latest_.made = made;
  }
  void end_slices() { begin_slices(0, 0, 0); }

  /// Nothing until a State has restored.
  std::optional<ProgressReading> read(Time now) const {
    const std::scoped_lock lock{mutex_};
    if (!has_state_) return std::nullopt;
    const auto age_ms = [now](Time then) -> std::uint64_t {
      return then < now ? (now - then) / std::chrono::milliseconds{1} : 0;
    };
    ProgressReading reading = latest_;
    if (committed_at_) reading.commit_age_ms = age_ms(*committed_at_);
    if (reading.slices > 0) reading.attempt_age_ms = age_ms(began_at_);
    return reading;
  }

 private:
  mutable std::mutex mutex_;
  bool has_state_ = false;
  ProgressReading latest_;
  std::optional<Time> committed_at_;
  Time began_at_{};
};

}  // namespace relay::insight
