// Sends the blocks that a node's processes have sorted for other nodes, straight from shared
// memory. It reads them for the checksum, and never looks at an item.
#pragma once

#include <memory>
#include <vector>

#include "link/ring_link.hpp"
#include "link/tcp_link.hpp"
#include "porter/flush_timer.hpp"

namespace relay {

/// The way to one other node: a lane from each process on this node, and the connection.
struct Trunk {
  std::vector<std::shared_ptr<RingLink>> lanes;
  std::shared_ptr<TcpLink> wire;
};

class Gateway {
 public:
  Gateway(std::vector<Trunk> trunks, std::size_t ring_bytes, std::size_t frame_bytes, int crowding);

  void begin(const Cargo& cargo);
  /// Sends what fills a frame, crowds a lane or has waited enough. Returns when to call again.
  Time pump(Time now, Haste haste);
  bool holds_items() const;
  /// Over all epochs.
  std::uint64_t sent_bytes() const { return sent_bytes_; }

 private:
  struct Loan {
    RingLink* lane;
    std::size_t bytes;
  };

  struct Outlet {
    Trunk trunk;
    /// What the frame under way is made of. The lanes get it back once the kernel has a copy.
    std::vector<Loan> loans;
    std::size_t next_lane = 0;
    Time waiting_since = never;
    std::size_t waiting_bytes = 0;
    bool is_a_lane_crowded = false;
  };

  Time pump(Outlet& outlet, Time now, Haste haste);
  bool settle_loans(Outlet& outlet);
  void survey(Outlet& outlet) const;
  void send_frame(Outlet& outlet);

  std::vector<Outlet> outlets_;
  std::size_t ring_bytes_;
  std::size_t max_frame_bytes_;
  std::size_t full_frame_bytes_ = 0;
  FlushTimer flush_timer_;
  std::uint64_t sent_bytes_ = 0;
  std::vector<std::span<const std::byte>> parts_;
};

}  // namespace relay
