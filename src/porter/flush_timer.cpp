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

// Windows also leave once the porter has taken nothing for a while: for a trickle, at the first
// advance that finds nothing new. On a shared core a stream pauses while its source waits its turn.
constexpr Duration trickle_lull = 1ns;
constexpr Duration ending_stream_lull = 100us;
constexpr Duration stream_lull_per_process = 500us;
constexpr Duration longest_stream_lull = 10ms;

// In a jam, or on a slow network, items trickle. Sending each trickle on costs a packet or a
// wake-up for next to nothing, and on a shared core that time is taken from the busy.
constexpr Duration patience_per_process = 64ms;
constexpr Duration longest_patience = 1s;

}  // namespace

FlushTimer::FlushTimer(int crowding)
    : stream_lull_(std::min(crowding * stream_lull_per_process, longest_stream_lull)),
      patience_(std::clamp(crowding * patience_per_process, stream_age, longest_patience)) {}

void FlushTimer::observe(Time now, std::uint64_t taken_bytes) {
  const std::uint64_t intake = taken_bytes - taken_bytes_;
  taken_bytes_ = taken_bytes;
  if (intake > 0) last_intake_ = now;
  if (intake >= stream_batch_bytes) streaming_until_ = now + stream_memory;
  is_streaming_ = now < streaming_until_;
}

Time FlushTimer::due(Time waiting_since, Haste haste) const {
  if (haste == Haste::finished) return waiting_since;
  if (haste == Haste::more_coming) return waiting_since + patience_;
  if (!is_streaming_) return std::min(waiting_since + trickle_age, last_intake_ + trickle_lull);
  const Duration lull = haste == Haste::ending ? ending_stream_lull : stream_lull_;
  return std::min(waiting_since + stream_age, last_intake_ + lull);
}

}  // namespace relay
