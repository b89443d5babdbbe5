#include "membership/tempo.hpp"

#include <algorithm>
#include <cmath>
#include <utility>

namespace relay {
namespace {

constexpr double largest_small_job = 256;
constexpr Duration brisk_interval = 10ms;
/// The slow connections matter only where all of a node's speakers are paused or lost.
constexpr Duration slow_interval = 250ms;
/// The first processes of a node speak for it. The overlay joins them to other nodes' speakers.
constexpr int speakers_per_node = 3;

bool is_speaker(Rank rank, const Shape& shape) {
  return shape.local_index(rank) < speakers_per_node;
}

}  // namespace

Tempo::Tempo(const Shape& shape)
    : slowness_(std::max(1.0, 1 + std::log2(shape.size() / largest_small_job) / 2)) {}

Duration Tempo::stretch(Duration time) const {
  return std::chrono::duration_cast<Duration>(time * slowness_);
}

Pacer::Pacer(const Shape& shape, Rank self)
    : shape_(shape),
      self_(self),
      tempo_(shape),
      brisk_{tempo_.stretch(brisk_interval)},
      slow_{tempo_.stretch(slow_interval)} {}

bool Pacer::admit(Rank peer, bool was_ever_told, Time now) {
  Schedule& schedule = !was_ever_told || is_brisk(peer) ? brisk_ : slow_;
  schedule.is_wanted = true;
  // A first word on any connection counts as a slow round, or a second would follow at once.
  slow_.is_wanted |= !is_brisk(peer) && now >= schedule.next_round;
  return now >= schedule.next_round;
}

Time Pacer::end_round(Time now) {
  Time due = never;
  for (Schedule* const schedule : {&brisk_, &slow_}) {
    if (!std::exchange(schedule->is_wanted, false)) continue;
    if (now >= schedule->next_round) {
      schedule->next_round = now + schedule->interval;
    } else {
      due = std::min(due, schedule->next_round);
    }
  }
  return due;
}

bool Pacer::is_brisk(Rank peer) const {
  return !tempo_.is_large() || shape_.share_node(peer, self_) ||
         (is_speaker(self_, shape_) && is_speaker(peer, shape_));
}

}  // namespace relay
