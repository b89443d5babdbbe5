// Decides when one connection has gone deaf although its host answers others. No I/O of its own.
//
// The time since the last acknowledgement can't tell. An idle connection has asked nothing for most
// of it, and one that backs off asks so rarely that each retry may fall into another short cut. So
// the clock starts when a packet is first seen to wait, and again whenever the whole host was late.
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
  /// How many more must fail before the cut is no longer to blame.
  int tries_owed_ = 0;
};

}  // namespace relay
