// What an operator may ask of a running job. A process passes it on to its agent, which replies.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <tuple>
#include <vector>

#include "os/clock.hpp"
#include "roster/roster.hpp"

namespace relay {

struct Order {
  static constexpr Duration life_of_an_eviction = 60s;

  /// Any number, which the reply repeats.
  std::uint64_t id = 0;
  /// Those to evict. Without any, the agent that gets the order is to drain its own host.
  std::vector<AgentId> to_evict;
  /// All that are drained together. None of them is an heir to another.
  std::vector<AgentId> to_drain;
  /// It only asks whether the agent runs, and has any objection by now.
  bool is_trial = false;
  /// Of an eviction: it goes ahead even if those agents answer.
  bool is_forced = false;
  /// When the process got it, by the clock that it shares with its agent.
  std::optional<Duration::rep> received_ticks;

  std::optional<Time> received_at() const {
    return received_ticks ? std::optional{Time{Duration{*received_ticks}}} : std::nullopt;
  }
  bool is_eviction() const { return !to_evict.empty(); }
  bool is_drain() const { return !is_eviction() && !is_trial; }
  static auto fields(auto& self) {
    return std::tie(self.id, self.to_evict, self.to_drain, self.is_trial, self.is_forced,
                    self.received_ticks);
  }
};

struct OrderReply {
  std::uint64_t id = 0;
  /// Empty if the order is carried out.
  std::string objection;

  static auto fields(auto& self) { return std::tie(self.id, self.objection); }
};

}  // namespace relay
