// An agent's first calls to the others. A thousand agents that all called everyone at once would
// fill each other's queues, and might cause the very dead links that start-up looks for.
#pragma once

#include <functional>
#include <optional>
#include <vector>

#include "os/clock.hpp"
#include "roster/roster.hpp"

namespace relay {

/// Each goes round the directory from its own place, so that all are called equally often. A call
/// is made as an earlier one opens, so the pace is that of the slower end. No I/O.
class PacedCalls {
 public:
  /// How many calls may be unanswered, and for how long each holds back another.
  static constexpr int window = 32;
  static constexpr Duration turn = std::chrono::milliseconds{500};

  using Call = std::function<void(const AgentAddress&)>;
  using IsConnected = std::function<bool(AgentId)>;

  PacedCalls(const std::vector<AgentAddress>& directory, AgentId self);

  /// Returns the peers that it has yet to reach, once all have had their turn and whenever that has
  /// changed. It says so at most once a turn, but at once if none is left.
  std::optional<std::vector<AgentId>> step(const Call& call, const IsConnected& is_connected,
                                           Time now);
  Time deadline() const { return deadline_; }

 private:
  struct Unanswered {
    AgentId peer = 0;
    Time turn_ends{};
  };

  std::optional<std::vector<AgentId>> report(Time now);

  /// The next is at the back.
  std::vector<AgentAddress> to_call_;
  /// Oldest first.
  std::vector<Unanswered> unanswered_;
  std::optional<std::size_t> reported_count_;
  Time next_report_{};
  Time deadline_ = never;
};

}  // namespace relay
