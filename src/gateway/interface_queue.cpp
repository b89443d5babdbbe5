#include "gateway/interface_queue.hpp"

#include <algorithm>
#include <utility>

namespace relay {
namespace {

using Seconds = std::chrono::duration<double>;

// journal/1800-turns-and-shares.md has the measurements behind these.
constexpr double averaging_s = 0.2;
/// A longer gap between samples is a pause in the traffic, and counts only as this long.
constexpr double longest_sample_s = 0.05;
/// A gateway that is one of g is busy for about q / (g + q) of the time, if the queue holds the
/// bytes of q gateways. This many show a link that is three fifths full.
constexpr double gateways_in_a_full_queue = 1.5;
constexpr double hysteresis = 3;

constexpr double shortest_horizon_s = 0.002;
constexpr double longest_horizon_s = 0.1;
/// Together these let about one look in twenty come too late.
constexpr double growth_when_dry = 1.4;
constexpr double decay_when_in_time = 1 - 1.0 / 64;
constexpr double shortest_wait_s = 0.0002;
constexpr double longest_wait_s = 0.02;

}  // namespace

InterfaceQueue::InterfaceQueue(int gateways)
    : full_share_(gateways_in_a_full_queue / (gateways + gateways_in_a_full_queue)),
      horizon_s_(shortest_horizon_s) {}

void InterfaceQueue::note_sample(Time now, bool has_standing_bytes) {
  const double gap_s = Seconds{now - std::exchange(sampled_at_, now)}.count();
  const double weight = std::min(gap_s, longest_sample_s) / averaging_s;
  const bool was_busy = std::exchange(has_refused_, false) || has_standing_bytes;
  busy_share_ += weight * ((was_busy ? 1 : 0) - busy_share_);
  if (gap_s > 0) {
    const auto bytes = static_cast<double>(std::exchange(written_bytes_, 0));
    bytes_per_s_ += weight * (bytes / gap_s - bytes_per_s_);
  }
  is_the_limit_ = busy_share_ > (is_the_limit_ ? full_share_ / hysteresis : full_share_);
}

bool InterfaceQueue::admits(std::size_t queued_bytes, std::size_t turn_bytes) {
  const auto queued = static_cast<double>(queued_bytes);
  // A second turn must be there before the first has left.
  const double depth = std::max(1.25 * static_cast<double>(turn_bytes), bytes_per_s_ * horizon_s_);
  if (queued < depth) {
    if (std::exchange(is_refusing_, false)) {
      horizon_s_ =
          std::clamp(horizon_s_ * (queued_bytes == 0 ? growth_when_dry : decay_when_in_time),
                     shortest_horizon_s, longest_horizon_s);
    }
    return true;
  }
  is_refusing_ = has_refused_ = true;
  const double wait_s = (queued - 0.75 * depth) / std::max(bytes_per_s_, 1.0);
  time_to_drain_ = std::chrono::duration_cast<Duration>(
      Seconds{std::clamp(wait_s, shortest_wait_s, longest_wait_s)});
  return false;
}

}  // namespace relay
