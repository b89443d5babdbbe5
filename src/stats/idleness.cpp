#include "stats/idleness.hpp"

#include <algorithm>
#include <utility>

namespace relay::insight {

void IdleMeter::count(Source& source, bool is_held_up, Time now) {
  const Time from = std::exchange(counted_until_, now);
  hold_ups_ += is_held_up ? 1 : 0;
  // Since this source's last call, every other one that is running has had its turn.
  const bool is_any_held_up = std::exchange(source.hold_ups_seen_, hold_ups_) != hold_ups_;
  const auto moved = std::ranges::count_if(sources_, [](Source* any) { return has_moved(*any); });
  if (moved > 0 || from == Time{}) return;
  (is_any_held_up ? idleness_.blocked : idleness_.waiting) += now - from;
}

Idleness IdleMeter::take() {
  return std::exchange(idleness_, {});
}

bool IdleMeter::has_moved(Source& source) {
  const std::uint64_t activity = source.activity();
  return std::exchange(source.activity_counted_, activity) != activity;
}

}  // namespace relay::insight
