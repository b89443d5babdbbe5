// How much a TCP link may write, so that it never runs into the end of its peer's window at speed.
//
// A kernel may promise more than its socket then holds, and drops the rest. If the peer is paused,
// the sender retries steadily only while fewer than four packets are unacknowledged
// (Socket::retry_steadily). With more it backs off for minutes, and may give up. So the last
// quarter of a window is entered three packets at a time.
#pragma once

#include <cstddef>
#include <optional>

#include "os/clock.hpp"
#include "os/socket.hpp"

namespace relay {

class WindowMargin {
 public:
  explicit WindowMargin(std::size_t socket_bytes) : socket_bytes_(socket_bytes) {}

  /// Whether the last window seen has room for these bytes before its margin.
  bool is_clear_for(std::size_t bytes) const { return bytes <= clear_bytes_; }
  /// How many of the `wanted` bytes may go in the next write.
  std::size_t admit(std::size_t wanted, const os::SendWindow& window);
  void note_written(std::size_t bytes);
  /// Nothing tells a sender that the window has moved. If none were admitted, it should look again
  /// by then.
  Time next_look(Time now);

 private:
  std::size_t socket_bytes_;
  std::size_t widest_window_bytes_ = 0;
  std::size_t clear_bytes_ = 0;
  /// What is left of the first window, if that was promised before the peer's socket was limited.
  /// All of it is margin.
  std::optional<std::size_t> doubtful_bytes_;
  Time held_since_ = never;
};

}  // namespace relay
