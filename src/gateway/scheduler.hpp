// A gateway's sending side: which link hands its ready blocks to the kernel next, and when.
//
// What is unacknowledged stays within the gateway's memory, and within its congestion window. While
// the network is the limit, the links send one turn each, and only while the queue of the host's
// interface is short.
#pragma once

#include <span>

#include "gateway/congestion_window.hpp"
#include "gateway/interface_queue.hpp"
#include "gateway/quota.hpp"

namespace relay {

class NetworkLink;

class Scheduler {
 public:
  using Links = std::span<NetworkLink* const>;

  /// See Gateway::Settings.
  Scheduler(const GatewaySizes& sizes, const CongestionWindow::Path& path, Duration patience,
            int processes_per_core);

  void resize(const GatewaySizes& sizes);
  /// Call whenever some time may have passed.
  void set_time(Links links, Time now);
  /// A `turn` of zero lets a link send all that it has. Returns when to call again.
  Time send(Links links, int turn);

  // What it goes by.
  void note_written(std::size_t bytes);
  void note_sent(int blocks) { window_.note_moved(blocks); }
  void note_lost(int blocks) { window_.note_lost(blocks); }
  bool is_network_the_limit() const { return queue_.is_the_limit() || window_.is_congested(); }
  double bytes_per_s() const { return queue_.bytes_per_s(); }
  /// Whether it has had to wait for one lately.
  bool is_short_of_acknowledgements() const { return now_ < short_until_; }

 private:
  std::size_t look_at_queue(Links links) const;
  void look_at_acknowledgements(Links links) const;
  /// Returns false if the quota has held back something that was ready.
  bool send_within_quota(Links links, int turn);
  /// If not, it sets next_turn_.
  bool has_room_in_queue(Links links, int turn);
  Time plan_next_look(Time waiting_since, bool has_sent);

  GatewaySizes sizes_;
  std::size_t packet_bytes_;
  Duration patience_;
  Duration shortest_wait_;
  Time now_{};

  Quota quota_;
  CongestionWindow window_;
  std::size_t next_ = 0;
  std::uint64_t writes_ = 0;
  /// Nothing tells a sender of an acknowledgement, so one that waits for it has to keep looking.
  Time waiting_since_ = never;
  Time next_look_{};
  Duration last_wait_{};
  Time short_until_{};

  InterfaceQueue queue_;
  /// Never, until the clock has been read after the last write.
  Time written_at_{};
  Time next_sample_{};
  Time next_turn_{};
};

}  // namespace relay
