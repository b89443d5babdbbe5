#include "porter/congestion_window.hpp"

#include <algorithm>

#include "porter/knob.hpp"

namespace relay {
namespace {

double blocks_in(std::size_t bytes, const GatewaySizes& sizes) {
  const double blocks = static_cast<double>(bytes / sizes.block_bytes);
  return std::clamp<double>(blocks, 1, sizes.total_credit());
}

}  // namespace

CongestionWindow::CongestionWindow(const GatewaySizes& sizes)
    : least_(blocks_in(knob("WINDOW_LEAST_KB", 16) << 10, sizes)),
      most_(blocks_in(knob("WINDOW_MOST_KB", 1 << 20) << 10, sizes)),
      blocks_(std::clamp(blocks_in(knob("WINDOW_FIRST_KB", 64) << 10, sizes), least_, most_)) {}

void CongestionWindow::note_delivered(int blocks) {
  static const double gain = knob("WINDOW_GAIN_PERCENT", 25) / 100.0;
  still_to_deliver_ -= std::min(blocks, still_to_deliver_);
  blocks_ = std::min(blocks_ + (has_seen_loss_ ? gain * blocks / blocks_ : blocks), most_);
}

void CongestionWindow::note_loss() {
  static const double cut = knob("WINDOW_CUT_PERCENT", 60) / 100.0;
  if (still_to_deliver_ > 0) return;
  has_seen_loss_ = true;
  still_to_deliver_ = blocks();
  blocks_ = std::max(blocks_ * cut, least_);
}

}  // namespace relay
