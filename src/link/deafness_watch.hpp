// Decides when one connection has gone deaf although its host answers others. No I/O of its own.
//
// The time since the last acknowledgement can't tell. An idle connection has asked nothing for most
// of it, and one that backs off asks so rarely that each retry may fall into another short cut. So
// the clock starts when a packet is first seen to wait. If the whole host has been late since,
// some retries must also have had a fair chance: they failed while it was not.
#pragma once

#include <atomic>

#include "os/socket.hpp"

namespace relay {

class DeafnessWatch {
 public:
  /// How often a running process looks.
  static constexpr Duration look_interval = 1s;

  DeafnessWatch() = default;
  /// When the node's agent last found the peer's host late. It must outlive this.
  explicit DeafnessWatch(const std::atomic<Time>& host_late_at) : host_late_at_(&host_late_at) {}

  /// Returns whether the connection is deaf. `now` must be read after the signs.
  bool look(const os::PeerSigns& signs, Duration patience, Time now);
  /// Between the last two looks.
  bool was_host_late() const { return was_host_late_; }

 private:
  const std::atomic<Time>* host_late_at_ = nullptr;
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
