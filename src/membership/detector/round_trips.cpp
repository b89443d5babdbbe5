#include "membership/detector/round_trips.hpp"

#include <utility>

namespace relay::detector {
namespace {

/// The last answer before a cut is up to two round trips old. After it, a call may be one and a
/// half in coming, and takes up to three.
constexpr int round_trips_to_mend = 6;

}  // namespace

/// One slow answer is put down to a loss or a cut, and it takes two to show a slow network.
void RoundTrips::note(Duration round_trip) {
  latency_ = excess_of(std::min(std::exchange(last_, round_trip), round_trip));
  std::shift_right(recent_.begin(), recent_.end(), 1);
  recent_.front() = round_trip;
}

void RoundTrips::note_delivery(Duration took, Time now) {
  if (took < timing_->least_allowance / 2 + fast_round_trip) return;
  time_to_deliver_ = std::min(std::max(3 * took, time_to_deliver(now)), timing_->timeout / 4);
  slow_until_ = now + timing_->timeout;
}

Duration RoundTrips::time_to_mend() const {
  const Duration least = std::ranges::min(recent_);
  return least == Duration::max() ? 0s : round_trips_to_mend * excess_of(least);
}

Duration RoundTrips::excess_of(Duration round_trip) const {
  return std::clamp<Duration>(round_trip - fast_round_trip, 0s, timing_->timeout / 3);
}

}  // namespace relay::detector
