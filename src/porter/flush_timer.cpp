#include "porter/flush_timer.hpp"

#include <algorithm>

namespace relay {
namespace {

/// This much between two advances is a stream. Requests and replies come a few items at a time.
constexpr std::uint64_t stream_batch_bytes = 2048;
constexpr Duration stream_memory = 100ms;

/// The longest that an item waits in a window.
constexpr Duration trickle_age = 200us;
constexpr Duration stream_age = 100ms;
/// In a slow stream it is this many times what a window takes to fill, up to the longest.
constexpr int fill_times_per_age = 3;
constexpr Duration longest_age = 1s;

// Windows also leave once the porter has taken nothing for a while: for a trickle, at the first
// advance that finds nothing new. On a shared core a stream pauses while its source waits its turn.
constexpr Duration trickle_lull = 1ns;
constexpr Duration ending_stream_lull = 100us;
constexpr Duration stream_lull_per_process = 500us;
constexpr Duration longest_stream_lull = 10ms;

// In a jam items trickle, and sending each trickle on wakes a process for next to nothing. That
// costs little on a core of its own, but on a shared one it takes time from whoever could clear the
// jam.
constexpr Duration jam_age_per_process = 16ms;

}  // namespace

FlushTimer::FlushTimer(int crowding)
    : stream_lull_(std::min(crowding * stream_lull_per_process, longest_stream_lull)),
      jam_age_(std::clamp(crowding * jam_age_per_process, stream_age, longest_age)) {}

void FlushTimer::observe(Time now, std::uint64_t taken_bytes) {
  const std::uint64_t intake = taken_bytes - taken_bytes_;
  taken_bytes_ = taken_bytes;
  last_observation_ = now;
  if (intake > 0) last_intake_ = now;
  if (intake >= stream_batch_bytes) streaming_until_ = now + std::max(stream_memory, 2 * fill_time_);
  is_streaming_ = now < streaming_until_;
}

void FlushTimer::note_full_window(Time waiting_since) {
  constexpr int windows_averaged = 8;
  const Duration taken = last_observation_ - std::min(waiting_since, last_observation_);
  fill_time_ += (std::min(taken, longest_age) - fill_time_) / windows_averaged;
}

Time FlushTimer::due(Time waiting_since, Haste haste) const {
  if (haste == Haste::finished) return waiting_since;
  const Duration age = std::clamp(fill_times_per_age * fill_time_, stream_age, longest_age);
  if (haste == Haste::congested) return waiting_since + std::max(age, jam_age_);
  if (!is_streaming_) return std::min(waiting_since + trickle_age, last_intake_ + trickle_lull);
  const Duration lull = haste == Haste::ending ? std::max(ending_stream_lull, fill_time_ / 2)
                                               : std::max(stream_lull_, fill_time_);
  return std::min(waiting_since + age, last_intake_ + lull);
}

}  // namespace relay
