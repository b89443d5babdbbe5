// Says when a TCP connection has stalled: its kernel has been waiting for an acknowledgement, of
// data or of a keepalive probe, and has got no further. It need not be right, only seldom wrong.
#pragma once

#include <algorithm>
#include <cstdint>
#include <utility>

#include "link/stream.hpp"
#include "os/socket.hpp"

namespace relay {

class StallDetector {
 public:
  /// It counts from the first look that saw the wait. TCP has retried several times by then.
  explicit StallDetector(Duration shortest_stall = 1400ms) : shortest_stall_(shortest_stall) {}

  Stream::Health look(const os::PeerSigns& signs, Time now) {
    const bool has_moved =
        std::exchange(delivered_bytes_, signs.delivered_bytes) != signs.delivered_bytes;
    if (!signs.is_waiting) {
      waiting_since_ = never;
      return Stream::Health::sound;
    }
    // An answered probe delivers nothing, and neither does an answer to a retry that has no room.
    const bool was_answered = !signs.is_resending && now - signs.silence > waiting_since_;
    if (waiting_since_ == never || has_moved || was_answered) waiting_since_ = now;
    const Duration patience = std::max(shortest_stall_, 2 * signs.round_trip);
    return now >= waiting_since_ + patience ? Stream::Health::stalled : Stream::Health::waiting;
  }

 private:
  Duration shortest_stall_;
  std::uint64_t delivered_bytes_ = 0;
  Time waiting_since_ = never;
};

}  // namespace relay
