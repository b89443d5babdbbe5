#include "porter/congestion_window.hpp"

#include <algorithm>
#include <cmath>

namespace relay {
namespace {

// The journal has the measurements behind these.
constexpr double least_bytes = 48 << 10;
constexpr double first_bytes = 128 << 10;
constexpr double least_step_bytes = 2048;
constexpr double windows_to_double_the_step = 8;
/// As a share of the window. News of a loss takes several windows to come.
constexpr double largest_step = 0.25;

}  // namespace

// At its largest, even the half that one link may have is more than memory allows.
CongestionWindow::CongestionWindow(const GatewaySizes& sizes)
    : least_(std::max(least_bytes / sizes.block_bytes, 2.0)),
      most_(std::max(2.0 * sizes.total_credit(), least_)),
      blocks_(std::clamp(first_bytes / sizes.block_bytes, least_, most_)),
      least_step_(least_step_bytes / sizes.block_bytes),
      step_(most_) {}

void CongestionWindow::note_moved(int blocks) {
  const double windows = blocks / blocks_;
  step_ = std::min(step_ * std::exp2(windows / windows_to_double_the_step), largest_step * blocks_);
  blocks_ = std::min(blocks_ + windows * step_, most_);
}

void CongestionWindow::note_lost(int blocks) {
  has_seen_loss_ = true;
  step_ = least_step_;
  blocks_ = std::max(blocks_ - blocks, least_);
}

}  // namespace relay
