// A call for a link's connection, and the one clock that has its peer reported as a dead link.
//
// The clock runs from the first attempt. The peer's agent is asked again and again, and the time
// between two of its answers counts unless a pause explains it: the peer's queue of calls is full,
// or its kernel has held one attempt all that time and the peer has not run. A peer is reported
// once the count reaches the timeout, and a last try of every route has failed.
//
// A paused process's kernel takes or ignores a call. So one that is refused for the timeout is with
// a process that is dead or behind a firewall, and that is told without a word from its agent.
#pragma once

#include <optional>
#include <vector>

#include "job/dialer.hpp"
#include "job/generation.hpp"

namespace relay {

/// A request to call that rank, which lacks only its message.
Dialer::Request request_to(const Generation& generation, Rank peer);

class LinkCall {
 public:
  /// What it has to say to the agent is added to `for_agent`.
  LinkCall(Switchboard& switchboard, const Generation& generation,
           std::vector<FromProcess>& for_agent, Dialer::Request request, Time now);

  std::optional<Dialer::Answer> step(Time now);
  void hear(const QueueState& state, Time now);
  /// Nothing has waited for it so far, so that time does not count.
  void restart_clock(Time now);

  /// Whether it looks like a dead link so far. Once the job has halted, such a call runs its course
  /// while the agents wait for it, or the wrong ends might be blamed.
  bool is_overdue() const;
  /// Whether it may yet show that the peer is dead.
  bool is_refused() const { return dialer_.is_refused(); }
  bool loses_full_packets() const { return dialer_.loses_full_packets(); }
  bool has_spoken() const { return dialer_.has_spoken(); }

 private:
  /// As between agents, a short one must leave time for a second try.
  Duration timeout() const { return std::max<Duration>(switchboard_.timeouts.timeout, 2s); }
  bool is_host_silent(Time now) const;
  Duration query_interval() const;
  Duration rest_on_a_slow_path(Time now) const;
  void count_time(const QueueState& state, Time now);
  void report(Time now);

  Switchboard& switchboard_;
  const Generation& generation_;
  std::vector<FromProcess>& for_agent_;
  Rank peer_;
  bool is_local_;
  Dialer dialer_;
  Time last_look_;
  Time next_mention_{};

  // All of these leave out this process's own pauses.
  Duration counted_{};
  /// Since the agent's last answer.
  Duration unjudged_{};
  /// For how long a pause has explained it.
  Duration explained_{};
  Duration unheld_{};
  Duration refused_{};

  // At the agent's last answer.
  std::optional<std::uint64_t> held_progress_;
  Time moved_at_{};
  std::uint64_t times_emptied_ = 0;

  /// While the agent has yet to answer.
  std::optional<Time> asked_at_;
  bool has_been_answered_ = false;
  bool has_met_a_full_queue_ = false;
  bool is_reported_ = false;
  bool is_refusal_reported_ = false;
};

}  // namespace relay
