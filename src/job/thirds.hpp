// The other hosts, whose agents can carry a call to a peer that is out of direct reach: in which
// order to try them, which of them are paused, and which peers have needed one.
#pragma once

#include <map>
#include <memory>
#include <optional>
#include <span>

#include "channel/detour.hpp"
#include "roster/shared_roster.hpp"

namespace relay {

class Thirds {
 public:
  /// Allows one call through a third for as long as it is held.
  using Ticket = std::shared_ptr<const int>;

  Thirds(os::Poller& poller, const Secret& secret) : poller_(poller), secret_(secret) {}

  /// Remembers only which hosts need a detour. The roster must stay until the next call.
  void enter(const SharedRoster& roster, Rank self);

  int host_count() const { return static_cast<int>(agents_.size()); }
  /// How many could lie between this host and that rank's.
  int count_for(Rank peer) const;
  /// They come round in an order that differs from pair to pair, so that the load spreads. The one
  /// that last led to that rank is first.
  const AgentAddress& candidate(Rank peer, int turn) const;
  /// Null if none has led to that rank.
  const AgentAddress* last_third_to(Rank peer) const;
  /// Null if too many calls are under way, as after a split, when no third can help.
  Ticket take_ticket() const;
  /// Throws os::Exhausted without descriptors.
  std::unique_ptr<DetourCall> call(const AgentAddress& third, const DetourRequest& request) const;

  /// A call to that rank has got through, directly if `third` is null.
  void note_route(Rank peer, const AgentAddress* third, Time now);
  /// That rank has called by a detour.
  void note_detour(Rank peer, Time now);
  /// Since when calls have taken detours to or from that rank's host, if the last did.
  std::optional<Time> detoured_since(Rank peer) const;

  /// Finds out whether it runs, unless that was done lately.
  void check(const AgentAddress& third, Time now);
  /// Its kernel has taken a check, which it leaves unanswered. That lies there until it wakes.
  bool is_paused(const AgentAddress& third) const;
  bool is_any_paused() const;
  /// A time after which it is known to have run.
  Time ran_at(const AgentAddress& third) const;
  /// Returns when the next step is due.
  Time step(Time now, Duration round_trip);

 private:
  struct Check {
    std::unique_ptr<DetourCall> call;
    /// When that began, was taken by the third's kernel, or ended.
    Time since{};
    bool is_taken = false;
    bool is_paused = false;
    Time ran_at{};
  };

  /// Returns whether it has ended.
  static bool follow(Check& check, Time now, Duration round_trip);
  bool is_third_for(Rank peer, const AgentAddress& agent) const;

  os::Poller& poller_;
  const Secret& secret_;
  const SharedRoster* roster_ = nullptr;
  std::span<const AgentAddress> agents_;
  Rank self_ = 0;
  Ticket tickets_ = std::make_shared<int>();
  std::map<Rank, const AgentAddress*> last_thirds_;
  std::map<AgentId, Time> detoured_hosts_;
  std::map<AgentId, Check> checks_;
};

}  // namespace relay
