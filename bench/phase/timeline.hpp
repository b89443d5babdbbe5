// When one process ended each step of a run, and what the step cost it. It asks only the kernel, so
// it measures any version of Relay, and MPI, alike.
#pragma once

#include <linux/tcp.h>
#include <netinet/in.h>
#include <sys/resource.h>
#include <sys/stat.h>

#include <array>
#include <compare>
#include <cstdint>
#include <filesystem>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "common/clock.hpp"

namespace bench::phase {

enum class StepKind { connect, restore, barrier, push, finish, commit, resumable, walk };
inline constexpr std::array step_names{"connect", "restore", "barrier",   "push",
                                       "finish",  "commit",  "resumable", "walk"};

/// In the order in which steps are taken.
struct StepId {
  int generation = 0;
  std::uint64_t phase = 0;
  StepKind kind = StepKind::connect;

  friend auto operator<=>(const StepId&, const StepId&) = default;
};

struct Step {
  StepId id;
  bool has_failed = false;
  /// Both are counted from the start of the clock, so those of the steps before it are negative.
  double begin_seconds = 0;
  double end_seconds = 0;
  double user_seconds = 0;
  double system_seconds = 0;
  std::uint64_t context_switches = 0;
  std::uint64_t wire_bytes = 0;
};

/// Each step begins where the last ended.
class Timeline {
 public:
  Timeline() {
    getrusage(RUSAGE_SELF, &last_usage_);
    take_wire_bytes();
  }

  /// Zero until the clock has started.
  double seconds() const { return start_seconds_ ? age_seconds() - *start_seconds_ : 0; }

  /// A process that joins later takes the time from the others. Only the first call counts.
  void start_clock_at(double seconds) {
    if (!start_seconds_) start_seconds_ = age_seconds() - seconds;
  }

  void end_step(StepId id, bool has_failed = false) {
    rusage usage{};
    getrusage(RUSAGE_SELF, &usage);
    steps_.push_back(
        {.id = id,
         .has_failed = has_failed,
         .begin_seconds = steps_.empty() ? 0 : steps_.back().end_seconds,
         .end_seconds = age_seconds(),
         .user_seconds = seconds_of(usage.ru_utime) - seconds_of(last_usage_.ru_utime),
         .system_seconds = seconds_of(usage.ru_stime) - seconds_of(last_usage_.ru_stime),
         .context_switches = switches_of(usage) - switches_of(last_usage_),
         .wire_bytes = take_wire_bytes()});
    last_usage_ = usage;
  }

  std::vector<Step> steps() const {
    std::vector<Step> steps = steps_;
    for (Step& step : steps) {
      step.begin_seconds -= start_seconds_.value_or(0);
      step.end_seconds -= start_seconds_.value_or(0);
    }
    return steps;
  }

 private:
  static double seconds_of(const timeval& time) {
    return static_cast<double>(time.tv_sec) + 1e-6 * static_cast<double>(time.tv_usec);
  }
  static std::uint64_t switches_of(const rusage& usage) { return usage.ru_nvcsw + usage.ru_nivcsw; }

  double age_seconds() const { return Seconds{Clock::now() - birth_}.count(); }

  /// What peers have acknowledged since the last call, on the TCP sockets that are still open.
  std::uint64_t take_wire_bytes() {
    std::uint64_t bytes = 0;
    for (const auto& entry : std::filesystem::directory_iterator{"/proc/self/fd"}) {
      const int descriptor = std::stoi(entry.path().filename());
      tcp_info info{};
      socklen_t size = sizeof info;
      struct stat status {};
      if (getsockopt(descriptor, IPPROTO_TCP, TCP_INFO, &info, &size) != 0) continue;
      if (fstat(descriptor, &status) != 0) continue;
      std::uint64_t& counted = counted_bytes_by_socket_[status.st_ino];
      if (info.tcpi_bytes_acked <= counted) continue;
      bytes += info.tcpi_bytes_acked - counted;
      counted = info.tcpi_bytes_acked;
    }
    return bytes;
  }

  Clock::time_point birth_ = Clock::now();
  std::optional<double> start_seconds_;
  rusage last_usage_{};
  std::map<ino_t, std::uint64_t> counted_bytes_by_socket_;
  std::vector<Step> steps_;
};

}  // namespace bench::phase
