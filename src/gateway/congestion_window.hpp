// How many blocks a gateway may have in flight in one direction, over all its links.
//
// TCP's own window is for one connection, and can't fall below two packets. So it can't keep the
// hundreds of connections of a node from overflowing the one queue that they share. This window is
// for all of them. It starts as large as memory allows, shrinks by what is lost, as in Mathis's
// Relentless TCP, and grows by a hundredth of what moves. So it settles where that queue is just
// full, which lets the wire ride out the moments in which the host stands still.
//
// TCP does better alone where the node has so few connections that a queue holds the two packets of
// each. The window then still tells of congestion, but limits nothing.
#pragma once

#include "gateway/gateway_sizes.hpp"

namespace relay {

class CongestionWindow {
 public:
  /// What a gateway knows of the network before it has sent anything.
  struct Path {
    /// Those that share its node's link, itself included.
    int gateways = 1;
    std::size_t packet_bytes = 64 << 10;
  };

  CongestionWindow(const GatewaySizes& sizes, const Path& path);

  /// Whether losses are steady. A stray one changes nothing.
  bool is_congested() const { return is_congested_; }
  /// Quota::no_window unless it is congested.
  int blocks() const;

  void note_moved(int blocks);
  void note_lost(int blocks);

 private:
  double block_bytes_;
  double least_bytes_;
  double most_bytes_;
  bool is_left_to_tcp_;
  double bytes_ = most_bytes_;
  bool is_congested_ = false;
  /// What was lost beyond the share that is tolerated.
  double excess_loss_bytes_ = 0;
};

}  // namespace relay
