// Says when a TCP connection has stalled: its kernel has been waiting for an acknowledgement, of
// data or of a keepalive probe, and has got no further. It need not be right, only seldom wrong.
//
// A connection whose data has lately been acknowledged after a long wait is slow, and gets twice as
// long: calls would only fill the queue that holds it up. The answer to a probe shows no such
// thing. The queue may be this host's own, so late data of the connections beside it counts too,
// if it has only just got through.
#pragma once

#include <algorithm>
#include <cstdint>
#include <utility>

#include "link/stream.hpp"
#include "os/socket.hpp"

namespace relay {

class StallDetector {
 public:
  struct Delivery {
    Duration wait{};
    Time at{};
  };

  /// It counts from the first look that saw the wait. TCP has retried several times by then.
  explicit StallDetector(Duration shortest_stall = 1400ms) : shortest_stall_(shortest_stall) {}

  /// `beside` is shared by the connections that leave by the same way.
  Stream::Health look(const os::PeerSigns& signs, Time now, Delivery* beside = nullptr) {
    const bool has_moved =
        std::exchange(delivered_bytes_, signs.delivered_bytes) != signs.delivered_bytes;
    if (has_moved && waiting_since_ != never) {
      const Delivery delivery{std::min(now - waiting_since_, longest_wait), now};
      keep_slowest(slowest_, delivery, memory_of_a_wait);
      if (beside != nullptr) keep_slowest(*beside, delivery, shortest_stall_);
    }
    if (!signs.is_waiting) {
      waiting_since_ = never;
      return Stream::Health::sound;
    }
    // An answered probe delivers nothing, and neither does an answer to a retry that has no room.
    const bool was_answered = !signs.is_resending && now - signs.silence > waiting_since_;
    if (waiting_since_ == never || has_moved || was_answered) {
      waiting_since_ = now;
      wait_beside_ = {};
      is_stalled_ = false;
    }
    // What gets through as a cut ends must not call off a call.
    if (beside != nullptr && !is_stalled_ && beside->at + shortest_stall_ > now)
      wait_beside_ = std::max(wait_beside_, beside->wait);
    const Duration own_wait = now < slowest_.at + memory_of_a_wait ? slowest_.wait : 0s;
    const Duration patience =
        std::max({shortest_stall_, 2 * signs.round_trip, 2 * own_wait, 2 * wait_beside_});
    is_stalled_ = now >= waiting_since_ + patience;
    return is_stalled_ ? Stream::Health::stalled : Stream::Health::waiting;
  }

 private:
  static constexpr Duration memory_of_a_wait = 30s;
  /// A longer one was a cut, and must not delay the news of the next.
  static constexpr Duration longest_wait = 4s;

  static void keep_slowest(Delivery& slowest, Delivery latest, Duration memory) {
    if (latest.wait >= slowest.wait || latest.at >= slowest.at + memory) slowest = latest;
  }

  Duration shortest_stall_;
  std::uint64_t delivered_bytes_ = 0;
  Time waiting_since_ = never;
  Delivery slowest_;
  Duration wait_beside_{};
  bool is_stalled_ = false;
};

}  // namespace relay
