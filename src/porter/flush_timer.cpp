#include "porter/flush_timer.hpp"

#include <algorithm>

namespace relay {
namespace {

/// This much between two advances is a stream. Requests and replies come a few items at a time.
constexpr std::uint64_t stream_batch_bytes = 2048;
constexpr Duration stream_memory = 100ms;

struct Patience {
  /// The longest that an item waits in a window.
  Duration age;
  /// Windows leave once the porter has taken nothing for this long.
  Duration lull;
};

/// Any lull at all: the first advance that finds nothing new.
constexpr Patience for_a_trickle{.age = 200us, .lull = 1ns};
constexpr Patience for_a_stream{.age = 100ms, .lull = 10ms};
constexpr Patience for_an_ending_stream{.age = 100ms, .lull = 100us};

/// In a jam items trickle, and sending each trickle on wakes a process for next to nothing. That
/// costs little on a core of its own, but on a shared one it takes the time of whoever is the
/// cause.
constexpr Duration jam_patience_per_process = 16ms;
constexpr Duration longest_jam_patience = 1s;

}  // namespace

FlushTimer::FlushTimer(int crowding)
    : patience_in_a_jam_(std::clamp(crowding * jam_patience_per_process, for_a_stream.age,
                                    longest_jam_patience)) {}

void FlushTimer::observe(Time now, std::uint64_t taken_bytes) {
  const std::uint64_t intake = taken_bytes - taken_bytes_;
  taken_bytes_ = taken_bytes;
  if (intake > 0) last_intake_ = now;
  if (intake >= stream_batch_bytes) streaming_until_ = now + stream_memory;
  is_streaming_ = now < streaming_until_;
}

Time FlushTimer::due(Time waiting_since, Haste haste) const {
  if (haste == Haste::finished) return waiting_since;
  if (haste == Haste::congested) return waiting_since + patience_in_a_jam_;
  const Patience streaming = haste == Haste::ending ? for_an_ending_stream : for_a_stream;
  const Patience patience = is_streaming_ ? streaming : for_a_trickle;
  return std::min(waiting_since + patience.age, last_intake_ + patience.lull);
}

}  // namespace relay
