// The other hosts, whose agents can carry a call to a peer that is out of direct reach, and which
// of them are paused.
#pragma once

#include <map>
#include <memory>
#include <span>
#include <vector>

#include "channel/detour.hpp"
#include "job/call_budget.hpp"
#include "roster/shared_roster.hpp"

namespace relay {

class Thirds {
 public:
  /// Allows one call through a third for as long as it is held.
  using Ticket = std::shared_ptr<const int>;

  Thirds(os::Poller& poller, const Secret& secret, CallBoard& board)
      : poller_(poller), secret_(secret), board_(board) {}

  /// The roster must stay until the next call.
  void enter(const SharedRoster& roster, Rank self);

  /// This host's is among them.
  std::span<const AgentAddress> agents() const { return agents_; }
  /// Null unless it is in the roster.
  const AgentAddress* find(AgentId agent) const;
  bool can_bridge(AgentId third, AgentId host) const { return third != own_ && third != host; }
  /// How many could lie between this host and that.
  int count_for(AgentId host) const;
  /// Null if too many calls are under way.
  Ticket take_ticket() const;
  /// To the process with that incarnation, if any. Throws os::Exhausted without descriptors.
  std::unique_ptr<DetourCall> call(const AgentAddress& third,
                                   std::optional<std::uint64_t> target) const;

  /// Finds out whether it runs, unless this host has done so lately.
  void check(const AgentAddress& third, Time now);
  /// The same for one that carries a link. The host makes only a few such calls a second.
  void watch(const AgentAddress& third, Time now);
  /// Its kernel has taken a check, which it leaves unanswered. That lies there until it wakes.
  bool is_paused(const AgentAddress& third) const;
  bool is_any_paused() const;
  /// A time after which it is known to have run.
  Time ran_at(const AgentAddress& third) const { return board_.entry_of(third.id).ran_at; }
  /// Returns when the next step is due.
  Time step(Time now, Duration round_trip);

 private:
  struct Check {
    std::unique_ptr<DetourCall> call;
    /// When that began, was taken by the third's kernel, or ended.
    Time since{};
    bool is_taken = false;
    bool is_paused = false;
  };

  /// Never, while one is under way.
  Time check_due(const AgentAddress& third);
  /// Returns whether it has ended.
  bool follow(AgentId third, Check& check, Time now, Duration round_trip);

  os::Poller& poller_;
  const Secret& secret_;
  CallBoard& board_;
  std::span<const AgentAddress> agents_;
  /// Places in those, in the order of the ids.
  std::vector<std::uint32_t> by_id_;
  AgentId own_ = 0;
  Ticket tickets_ = std::make_shared<int>();
  std::map<AgentId, Check> checks_;
  WaitingLine watchers_;
};

}  // namespace relay
