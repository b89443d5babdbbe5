// How some processes of one host have spent a few seconds: what shows who sets a job's pace.
#pragma once

#include <chrono>
#include <cstdint>
#include <tuple>
#include <vector>

#include "roster/roster.hpp"

namespace relay {

/// All times are sums over those processes.
struct Pace {
  /// Their connections with one other host.
  struct Path {
    AgentId to = 0;
    /// The thousandths of the time in which the busiest had data in transit.
    std::uint32_t busy_permille = 0;

    static auto fields(auto& self) { return std::tie(self.to, self.busy_permille); }
  };

  /// How often processes and agents tell of theirs, while items move.
  static constexpr std::chrono::seconds interval{2};
  /// So that it stays small in a job of any size.
  static constexpr std::size_t most_paths = 8;

  std::uint32_t processes = 0;
  std::uint64_t elapsed_us = 0;
  /// In which they wanted a processor.
  std::uint64_t busy_us = 0;
  std::uint64_t processor_us = 0;
  std::uint64_t delivered = 0;
  std::uint64_t pushed = 0;
  /// By their connections with other hosts, in either direction.
  std::uint64_t carried_bytes = 0;
  /// Since they joined.
  std::uint64_t age_us = 0;
  std::uint64_t delivered_ever = 0;
  std::uint64_t pushed_ever = 0;
  /// Only an agent says this: its host would leave if it were found slow.
  bool would_drain = false;
  /// The busiest, in descending order.
  std::vector<Path> paths;

  void add(const Pace& other);
  static auto fields(auto& self) {
    return std::tie(self.processes, self.elapsed_us, self.busy_us, self.processor_us,
                    self.delivered, self.age_us, self.delivered_ever, self.pushed, self.pushed_ever,
                    self.carried_bytes, self.would_drain, self.paths);
  }
};

}  // namespace relay
