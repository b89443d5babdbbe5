#include "porter/congestion_window.hpp"

#include <algorithm>
#include <cmath>

#include "porter/knob.hpp"  // TEMP

namespace relay {
namespace {

// journal/61-how-much-to-grant.md has the measurements behind these.
const double least_bytes = knob("LEAST_KB", 48) << 10;
const double first_bytes = knob("FIRST_KB", 128) << 10;
const double least_step_bytes = knob("STEP", 2048);
const double windows_to_double_the_step = knob("DOUBLE", 8);
/// As a share of the window. News of a loss takes several windows to come.
const double largest_step = knob("START_PERCENT", 25) / 100.0;

}  // namespace

// At its largest, even the half that one link may have is more than memory allows.
CongestionWindow::CongestionWindow(const GatewaySizes& sizes)
    : least_(std::max(least_bytes / sizes.block_bytes, 2.0)),
      most_(std::max(2.0 * sizes.total_credit(), least_)),
      blocks_(std::clamp(first_bytes / sizes.block_bytes, least_, most_)),
      small_part_(std::max((knob("PART_KB", 56) << 10) / static_cast<double>(sizes.block_bytes), 1.0)),
      least_step_(least_step_bytes / sizes.block_bytes),
      step_(most_) {
  kb_ = sizes.block_bytes / 1024.0;                                       // TEMP
  if (const int kb = knob("RW", 0)) cap_ = least_ = most_ = blocks_ = kb / kb_;  // TEMP
}

CongestionWindow::~CongestionWindow() {
  if (delivered_ * kb_ > 1e3 && knob("TRACE", 0))
    fprintf(stderr, "W %d %.0f %.0f %.4f\n", id, sum_ / delivered_ * kb_, blocks_ * kb_,
            lost_ / delivered_);
}  // TEMP

int CongestionWindow::part() const {
  return static_cast<int>(is_congested() ? std::min(blocks_ / 2, small_part_) : blocks_ / 2);
}

void CongestionWindow::note_moved(int blocks) {
  sum_ += blocks * blocks_, delivered_ += blocks;  // TEMP
  const double windows = blocks / blocks_;
  step_ = std::min(step_ * std::exp2(windows / windows_to_double_the_step), largest_step * blocks_);
  blocks_ = std::min(blocks_ + windows * step_, most_);
}

void CongestionWindow::note_lost(int blocks) {
  lost_ += blocks;  // TEMP
  if (!has_seen_loss_) blocks_ *= knob("HALVE", 100) / 100.0;
  has_seen_loss_ = true;
  step_ = least_step_;
  blocks_ = std::max(blocks_ - blocks * knob("SHRINK_PERCENT", 100) / 100.0, least_);
}

}  // namespace relay
