// How many blocks a gateway may have in flight in one direction, over all its links.
//
// TCP's own window is for one connection, and starts afresh with each burst. So it can't keep the
// hundreds of connections of a node from overflowing the one queue that they share. This window is
// for all of them. It shrinks by just what was lost, as in Mathis's Relentless TCP, so a stray loss
// costs next to nothing. It grows slowly after a loss, and ever faster while there is none.
#pragma once

#include "porter/gateway_sizes.hpp"

namespace relay {

class CongestionWindow {
 public:
  explicit CongestionWindow(const GatewaySizes& sizes);
  int id = 1;           // TEMP
  ~CongestionWindow();  // TEMP

  int blocks() const { return static_cast<int>(blocks_); }
  /// The most that one link should get at a time.
  int part() const;
  /// Whether it is the network, and not memory, that limits what is in flight.
  bool is_congested() const { return cap_ > 0 || (has_seen_loss_ && blocks_ < most_ / 2); }

  void note_moved(int blocks);
  void note_lost(int blocks);

 private:
  double sum_ = 0, delivered_ = 0, lost_ = 0, kb_;  // TEMP
  double cap_ = 0;  // TEMP
  // All in blocks.
  double least_;
  double most_;
  double blocks_;
  /// It grows by a step for each window's worth that moves.
  double small_part_;
  double least_step_;
  double step_;
  bool has_seen_loss_ = false;
};

}  // namespace relay
