// When a part-filled window should leave. A lone item must go at once (P8), while a stream should
// wait for full frames, so this watches how items reach a porter and tells the two apart.
#pragma once

#include <cstdint>

#include "os/clock.hpp"

namespace relay {

/// What the porter's process knows about the items still to come.
enum class Haste {
  congested,  ///< Its own pushes are being refused, so more will come, but slowly.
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
  /// A window has filled up. `waiting_since` is `never` if it did so between two observations.
  void note_full_window(Time waiting_since);
  /// One or more windows have left because they were due.
  void note_part_filled_windows() { fill_time_ /= 2; }

  /// Whether a stream is flowing that has filled whole windows.
  bool is_stream_heavy() const { return is_streaming_ && fill_time_ > Duration{}; }
  /// When a window that has held items since `waiting_since` should leave.
  Time due(Time waiting_since, Haste haste) const;

 private:
  Duration stream_lull_;
  Duration jam_age_;
  std::uint64_t taken_bytes_ = 0;
  /// How long windows have lately taken to fill. On a slow network that is far longer than any fixed
  /// wait, and a part-filled frame costs nearly as much as a full one.
  Duration fill_time_{};
  Time last_observation_{};
  Time last_intake_{};
  Time streaming_until_{};
  bool is_streaming_ = false;
};

}  // namespace relay
