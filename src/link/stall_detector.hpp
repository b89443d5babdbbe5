// Says when a TCP connection has stalled: its kernel has been waiting for an acknowledgement, of
// data or of a keepalive probe, and has got no further. It need not be right, only seldom wrong.
//
// A connection whose data has lately been acknowledged after a long wait is slow, and gets twice as
// long: calls would only fill the queue that holds it up. The answer to a probe shows no such
// thing.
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
    if (has_moved && waiting_since_ != never) note_delivery(now - waiting_since_, now);
    if (!signs.is_waiting) {
      waiting_since_ = never;
      return Stream::Health::sound;
    }
    // An answered probe delivers nothing, and neither does an answer to a retry that has no room.
    const bool was_answered = !signs.is_resending && now - signs.silence > waiting_since_;
    if (waiting_since_ == never || has_moved || was_answered) waiting_since_ = now;
    const Duration patience = std::max({shortest_stall_, 2 * signs.round_trip, 2 * slowest(now)});
    return now >= waiting_since_ + patience ? Stream::Health::stalled : Stream::Health::waiting;
  }

 private:
  static constexpr Duration memory_of_a_wait = 30s;
  /// A longer one was a cut, and must not delay the news of the next.
  static constexpr Duration longest_wait = 4s;

  Duration slowest(Time now) const { return now < slowest_at_ + memory_of_a_wait ? slowest_ : 0s; }
  void note_delivery(Duration wait, Time now) {
    if (std::min(wait, longest_wait) < slowest(now)) return;
    slowest_ = std::min(wait, longest_wait);
    slowest_at_ = now;
  }

  Duration shortest_stall_;
  std::uint64_t delivered_bytes_ = 0;
  Time waiting_since_ = never;
  Duration slowest_{};
  Time slowest_at_{};
};

}  // namespace relay
