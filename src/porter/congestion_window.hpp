// How many blocks a gateway may have in flight in one direction, over all its links.
//
// TCP's own window is for one connection, and starts afresh with each burst. So it can't keep the
// hundreds of connections of a node from overflowing the one queue that they share. This window
// grows and shrinks as TCP's does, but is for all of them.
#pragma once

#include "porter/gateway_sizes.hpp"

namespace relay {

class CongestionWindow {
 public:
  explicit CongestionWindow(const GatewaySizes& sizes, bool is_receiving);

  int blocks() const { return static_cast<int>(blocks_); }
  void note_delivered(int blocks);
  void note_loss(int blocks);
  ~CongestionWindow();

 private:
  bool is_receiving_;
  double block_bytes_;
  double sum_ = 0, delivered_ = 0, lost_ = 0;
  double least_;
  double most_;
  double blocks_;
  bool has_seen_loss_ = false;
  /// Losses count as one until what was in flight at the first has been delivered.
  int still_to_deliver_ = 0;
};

}  // namespace relay
