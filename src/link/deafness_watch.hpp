// Decides when one connection has gone deaf although its host answers others.
//
// The time since the last acknowledgement can't tell. An idle connection has asked nothing for most
// of it, and one that backs off asks so rarely that each retry may fall into another short cut. So
// the clock starts when a packet is first seen to wait. If the whole host has been late since,
// some retries must also have had a fair chance: they failed while it was not, and while the agent
// that would have noticed was running. Congestion at either host counts as lateness: see
// membership/path_checks.hpp.
#pragma once

#include <atomic>
#include <functional>
#include <utility>

#include "link/congestion_watch.hpp"
#include "os/socket.hpp"

namespace relay {

class DeafnessWatch {
 public:
  /// How often a running process looks.
  static constexpr Duration look_interval = 1s;

  /// What the agent needs to hear in order to say which retries had a fair chance.
  enum class Trouble { congested, stalled, stalled_with_rare_retries };

  DeafnessWatch() = default;
  /// When the node's agent last found the peer's host late, and when it last ran. Both must outlive
  /// this. `on_silence` is called at each look, from half way to the verdict on, and `on_trouble`
  /// at each look that finds any.
  explicit DeafnessWatch(const std::atomic<Time>& host_late_at,
                         const std::atomic<Time>* agent_ran_at = nullptr,
                         std::function<void()> on_silence = {},
                         std::function<void(Trouble)> on_trouble = {})
      : host_late_at_(&host_late_at),
        agent_ran_at_(agent_ran_at),
        on_silence_(std::move(on_silence)),
        on_trouble_(std::move(on_trouble)) {}

  /// How far apart a link's retries may grow while nobody watches. The kernel's own limits on
  /// probes of a full peer shrink with this one, so it is no shorter.
  static Duration longest_back_off(Duration patience);
  /// How far apart they should be while they go unanswered.
  static Duration retry_interval(Duration patience);
  /// How far apart they may be as things stand.
  static Duration back_off_limit(const os::PeerSigns& signs, Duration patience);

  /// Returns whether the connection is deaf. It also keeps one that is silent from backing off,
  /// and probes it more often if it is idle.
  bool examine(os::Socket& socket, Duration patience);
  /// The same without I/O. `now` must be read after the signs.
  bool look(const os::PeerSigns& signs, Duration patience, Time now);
  /// After a look: whether to probe an idle connection now. If so, that is taken as done.
  bool take_probe(const os::PeerSigns& signs, Duration patience, Time now);
  /// Between the last two looks, or else the agent was not there to tell.
  bool was_host_late() const { return was_host_late_; }
  /// For a link whose socket does not show it.
  void report_silence() const;

 private:
  const std::atomic<Time>* host_late_at_ = nullptr;
  const std::atomic<Time>* agent_ran_at_ = nullptr;
  std::function<void()> on_silence_;
  std::function<void(Trouble)> on_trouble_;
  CongestionWatch congestion_;
  /// Half way from the peer's last acknowledgement to the last look.
  Time mid_silence_{};
  std::optional<Duration> back_off_limit_;
  Time probed_at_{};
  Time late_at_seen_{};
  bool was_host_late_ = false;

  /// The first look that saw a packet waiting, if nothing has been acknowledged since.
  Time waiting_since_ = never;
  int tries_seen_ = 0;
  bool needs_fair_tries_ = false;
  /// The look that saw a retry, until it is known whether that fell into a cut.
  Time tried_at_ = never;
  int fair_tries_ = 0;
};

}  // namespace relay
