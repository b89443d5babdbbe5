// When a part-filled window should leave. A lone item must go at once (P8), while a stream should
// wait for full frames, so this watches how items reach a porter and tells the two apart.
#pragma once

#include <cstdint>

#include "os/clock.hpp"

namespace relay {

/// What the porter's process knows about the items still to come.
enum class Haste {
  more_coming,  ///< Its own pushes are being refused, or the hop before has said that it has more.
  none,
  ending,    ///< This process has closed, so the stream through it is probably drying up.
  finished,  ///< No more items will come.
};

class FlushTimer {
 public:
  /// `crowding` processes share this one's core.
  explicit FlushTimer(int crowding = 1);

  /// Call once in each advance, with the bytes that the porter has taken in this epoch.
  void observe(Time now, std::uint64_t taken_bytes);
  /// When a window that has held items since `waiting_since` should leave.
  Time due(Time waiting_since, Haste haste) const;
  /// The longest that a window waits for more that is known to be coming.
  Duration patience() const { return patience_; }

 private:
  Duration stream_lull_;
  Duration patience_;
  std::uint64_t taken_bytes_ = 0;
  Time last_intake_{};
  Time streaming_until_{};
  bool is_streaming_ = false;
};

}  // namespace relay
