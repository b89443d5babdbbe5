// What happened when, in a fixed amount of memory: when the slices run out, each becomes twice as
// wide. Their edges are multiples of their width, so the timelines of any processes can be added.
#pragma once

#include <optional>
#include <vector>

#include "stats/reading.hpp"

namespace relay::insight {

/// How time inside epochs was spent.
struct TimeSpent {
  Microseconds working = 0;  ///< Pushing, forwarding or pulling.
  Microseconds blocked = 0;  ///< Nothing moved, and a push was refused.
  Microseconds waiting = 0;  ///< Nothing moved, and there was nothing to push.
  Microseconds away = 0;     ///< Paused, or not calling advance().

  TimeSpent& operator+=(const TimeSpent& more);
};

struct Slice {
  Counts counts;
  TimeSpent time;

  Slice& operator+=(const Slice& more);
};

class Timeline {
 public:
  static constexpr std::size_t max_slices = 256;

  /// Nothing unless those are the start, the width and the slices that a timeline could have.
  static std::optional<Timeline> of(Microseconds start, Microseconds slice_width,
                                    std::vector<Slice> slices);

  /// Shares `amount` out evenly over that time. Nothing is lost to rounding.
  void spread(Microseconds from, Microseconds to, Slice amount);
  void add(const Timeline& other);

  Microseconds start() const { return first_ << width_bits_; }
  Microseconds slice_width() const { return Microseconds{1} << width_bits_; }
  const std::vector<Slice>& slices() const { return slices_; }

 private:
  /// About 16 ms.
  static constexpr unsigned least_width_bits = 14;

  Slice& slice_at(Microseconds time) { return slices_[(time >> width_bits_) - first_]; }
  /// Makes sure of slices from one instant to another, both included.
  void cover(Microseconds earliest, Microseconds latest);
  void widen();

  unsigned width_bits_ = least_width_bits;
  /// The first slice's number, counted from 1970.
  std::uint64_t first_ = 0;
  std::vector<Slice> slices_;
};

}  // namespace relay::insight
