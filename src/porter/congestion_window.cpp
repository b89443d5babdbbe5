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

CongestionWindow::CongestionWindow(const GatewaySizes& sizes, bool is_receiving)
    : is_receiving_(is_receiving), block_bytes_(sizes.block_bytes), least_(blocks_in(knob("WINDOW_LEAST_KB", 48) << 10, sizes)),
      most_(blocks_in(knob("WINDOW_MOST_KB", 1 << 20) << 10, sizes)),
      blocks_(std::clamp(blocks_in(knob("WINDOW_FIRST_KB", 64) << 10, sizes), least_, most_)) {
  if (const int kb = knob(is_receiving ? "RW" : "SW", 0)) least_ = most_ = blocks_ = blocks_in(kb << 10, sizes);
}

void CongestionWindow::note_delivered(int blocks) {
  sum_ += blocks * blocks_;
  delivered_ += blocks;
  static const int rule = knob("RULE", 1);
  if (rule == 1) {
    static const double step = knob("STEP", 1024), start = knob("START_PERCENT", 12) / 100.0;
    blocks_ = std::min(blocks_ + (has_seen_loss_ ? step / block_bytes_ * blocks / blocks_ : start * blocks), most_);
    return;
  }
  static const double gain = knob("WINDOW_GAIN_PERCENT", 25) / 100.0;
  still_to_deliver_ -= std::min(blocks, still_to_deliver_);
  blocks_ = std::min(blocks_ + (has_seen_loss_ ? gain * blocks / blocks_ : blocks), most_);
}

CongestionWindow::~CongestionWindow() {
  if (delivered_ * block_bytes_ > 1e6) fprintf(stderr, "W %d %.0f %.0f %.4f\n", is_receiving_, sum_ / delivered_ * block_bytes_ / 1024, blocks_ * block_bytes_ / 1024, lost_ / delivered_);
}

void CongestionWindow::note_loss(int lost) {
  lost_ += lost;
  static const int rule = knob("RULE", 1);
  if (rule == 1) {
    static const double share = knob("SHRINK_PERCENT", 50) / 100.0;
    has_seen_loss_ = true;
    blocks_ = std::max(blocks_ - share * lost, least_);
    return;
  }
  static const double cut = knob("WINDOW_CUT_PERCENT", 60) / 100.0;
  if (still_to_deliver_ > 0) return;
  has_seen_loss_ = true;
  still_to_deliver_ = blocks();
  blocks_ = std::max(blocks_ * cut, least_);
}

}  // namespace relay
