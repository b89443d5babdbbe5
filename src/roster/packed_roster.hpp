// A roster as it is sent. Every agent gets a copy, so what those of a node have in common is
// said once.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <tuple>
#include <vector>

#include "roster/roster.hpp"

namespace relay {

/// Of a host's name or address.
constexpr std::size_t max_text_bytes = 256;

class PackedRoster {
 public:
  PackedRoster() = default;
  explicit PackedRoster(const Roster& roster);

  /// Nothing unless it is well formed.
  std::optional<Roster> unpack() const;

  static auto fields(auto& self) { return std::tie(self.heading_, self.runs_); }

 private:
  struct Seat {
    std::uint64_t incarnation = 0;
    Rank launch_rank = 0;
    std::uint16_t port = 0;
    std::optional<Rank> previous_rank;
    /// Among those of its run.
    std::uint8_t ip = 0;

    static auto fields(auto& self) {
      return std::tie(self.incarnation, self.launch_rank, self.port, self.previous_rank, self.ip);
    }
  };

  /// Consecutive ranks on one node.
  struct Run {
    std::uint64_t node_key = 0;
    std::string host;
    std::vector<std::string> ips;
    AgentId agent = 0;
    std::uint64_t kernel_key = 0;
    std::vector<Seat> seats;

    bool can_hold(const Member& member) const;
    static auto fields(auto& self) {
      return std::tie(self.node_key, self.host, self.ips, self.agent, self.kernel_key, self.seats);
    }
  };

  /// The roster without its members.
  Roster heading_;
  std::vector<Run> runs_;
};

}  // namespace relay
