// How many blocks a gateway may have in flight over all its links, and in what parts.
//
// TCP's own window is for one connection, and starts afresh with each burst. So it can't keep the
// hundreds of connections of a node from overflowing the one queue that they share. This window is
// for all of them, and has two states.
//
// While the network is clear, the window soon outgrows memory, and bursts are as large as can be.
// A stray loss changes nothing.
//
// Steady losses show that it is congested. The window then falls to little more than its share of
// a switch's queue, and is handed out in small parts. It shrinks in proportion to what is lost, as
// in Mathis's Relentless TCP, and grows slowly, but ever faster while nothing is lost, until the
// network counts as clear again.
//
// TCP does better alone where the node has so few connections that a queue holds the two packets of
// each below which it can't go. The window then keeps its states, but limits nothing.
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

  bool is_congested() const { return is_congested_; }
  bool is_left_to_tcp() const { return is_left_to_tcp_; }
  int blocks() const { return in_blocks(limit_bytes()); }
  /// The most that one link should get at a time, so that a slow peer leaves the wire to others.
  int part() const;

  /// Whether it is congested, and far more comes in than goes out.
  bool is_receiver_hot() const { return is_congested_ && inward_share_ > hot_inward_share; }

  void note_sent(int blocks) { note_moved(blocks, /*is_inward=*/false); }
  void note_received(int blocks) { note_moved(blocks, /*is_inward=*/true); }
  /// In either direction.
  void note_lost(int blocks);

 private:
  static constexpr int small_parts = 3;
  static constexpr double hot_inward_share = 2.0 / 3;

  void note_moved(int blocks, bool is_inward);
  double limit_bytes() const { return is_left_to_tcp_ ? small_parts * most_bytes_ : bytes_; }
  int in_blocks(double bytes) const;

  double block_bytes_;
  int blocks_in_a_packet_;
  /// While congested.
  double least_bytes_;
  double clear_again_bytes_;
  double most_bytes_;
  bool is_left_to_tcp_;
  double bytes_;
  /// Of what has moved lately.
  double inward_share_ = 0.5;
  bool is_congested_ = false;
  /// While clear: what was lost beyond the share that is tolerated.
  double excess_loss_bytes_ = 0;
  /// While congested: by how much it grows for each window's worth that moves.
  double step_bytes_ = 0;
};

}  // namespace relay
