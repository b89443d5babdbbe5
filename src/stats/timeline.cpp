#include "stats/timeline.hpp"

#include <algorithm>
#include <bit>
#include <utility>

namespace relay::insight {
namespace {

/// No time is later than 2 to this power, which leaves room for sums.
constexpr unsigned time_bits = 60;

/// Takes a fraction, below one, out of every number in `whole`.
Slice take_part(Slice& whole, double fraction) {
  const auto take = [fraction](std::uint64_t& number) {
    const auto part = static_cast<std::uint64_t>(static_cast<double>(number) * fraction);
    number -= part;
    return part;
  };
  auto& [counts, time] = whole;
  return {{take(counts.pushed), take(counts.delivered), take(counts.wire_bytes)},
          {take(time.working), take(time.blocked), take(time.waiting), take(time.away)}};
}

}  // namespace

TimeSpent& TimeSpent::operator+=(const TimeSpent& more) {
  working += more.working;
  blocked += more.blocked;
  waiting += more.waiting;
  away += more.away;
  return *this;
}

Slice& Slice::operator+=(const Slice& more) {
  counts += more.counts;
  time += more.time;
  return *this;
}

std::optional<Timeline> Timeline::of(Microseconds start, Microseconds slice_width,
                                     std::vector<Slice> slices) {
  Timeline timeline;
  timeline.width_bits_ = std::countr_zero(slice_width);
  if (!std::has_single_bit(slice_width) || timeline.width_bits_ < least_width_bits ||
      timeline.width_bits_ > time_bits || start % slice_width != 0 || slices.size() > max_slices)
    return std::nullopt;
  timeline.first_ = start / slice_width;
  if (timeline.first_ + slices.size() > std::uint64_t{1} << (time_bits - timeline.width_bits_))
    return std::nullopt;
  timeline.slices_ = std::move(slices);
  return timeline;
}

void Timeline::spread(Microseconds from, Microseconds to, Slice amount) {
  cover(from, to);
  while (true) {
    const Microseconds edge = (from | (slice_width() - 1)) + 1;
    if (edge >= to) break;
    const double fraction = static_cast<double>(edge - from) / static_cast<double>(to - from);
    slice_at(from) += take_part(amount, fraction);
    from = edge;
  }
  slice_at(from) += amount;
}

void Timeline::add(const Timeline& other) {
  if (other.slices_.empty()) return;
  while (width_bits_ < other.width_bits_) widen();
  Microseconds time = other.start();
  cover(time, time + (other.slices_.size() - 1) * other.slice_width());
  for (const Slice& slice : other.slices_) {
    slice_at(time) += slice;
    time += other.slice_width();
  }
}

void Timeline::cover(Microseconds earliest, Microseconds latest) {
  if (!slices_.empty()) {
    earliest = std::min(earliest, start());
    latest = std::max(latest, start() + (slices_.size() - 1) * slice_width());
  }
  while ((latest >> width_bits_) - (earliest >> width_bits_) >= max_slices) widen();
  const std::uint64_t first = earliest >> width_bits_;
  if (!slices_.empty()) slices_.insert(slices_.begin(), first_ - first, Slice{});
  first_ = first;
  slices_.resize((latest >> width_bits_) - first + 1);
}

void Timeline::widen() {
  std::size_t position = first_ % 2;
  for (const Slice& slice : std::exchange(slices_, {})) {
    slices_.resize(position / 2 + 1);
    slices_.back() += slice;
    ++position;
  }
  first_ /= 2;
  ++width_bits_;
}

}  // namespace relay::insight
