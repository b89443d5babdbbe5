#include "state/half_done.hpp"

#include <algorithm>
#include <utility>

#include "relay/updates/key.hpp"

namespace relay::state {
namespace {

/// Ranges must be added in the order of their first slices.
void append(std::vector<SliceRange>& ranges, SliceRange next) {
  if (!ranges.empty() && next.first <= ranges.back().end) {
    ranges.back().end = std::max(ranges.back().end, next.end);
  } else if (next.first < next.end) {
    ranges.push_back(next);
  }
}

/// As indices among the slices that were left.
std::vector<SliceRange> ranges_of(std::span<const std::uint64_t> made_by_place) {
  const std::uint64_t places = made_by_place.size();
  const auto [fewest, most] = std::ranges::minmax(made_by_place);
  std::vector<SliceRange> made;
  append(made, {0, fewest * places});
  std::vector<SliceRange> in_round;
  std::uint64_t next_change = fewest;
  for (std::uint64_t round = fewest; round < most; ++round) {
    if (round == next_change) {
      in_round.clear();
      next_change = most;
      for (std::uint64_t place = 0; place < places; ++place) {
        if (made_by_place[place] <= round) continue;
        append(in_round, {place, place + 1});
        next_change = std::min(next_change, made_by_place[place]);
      }
    }
    for (const auto& [first, end] : in_round)
      append(made, {round * places + first, round * places + end});
  }
  return made;
}

}  // namespace

/// The hash of a slice is a difference, so that a range takes no longer than one slice.
std::uint64_t tally_of(const SliceRange& range) {
  return detail::hash_key(range.end) - detail::hash_key(range.first);
}

std::uint64_t HalfDone::tally_of_finished() const {
  std::uint64_t sum = 0;
  for (const SliceRange& range : finished) sum += tally_of(range);
  return sum;
}

std::vector<bool> Attempt::was_lost() const {
  std::vector<bool> by_rank(ranks);
  for (const Rank rank : lost) by_rank[rank] = true;
  return by_rank;
}

std::uint64_t HalfDone::slices_left() const {
  std::uint64_t left = slices;
  for (const SliceRange& range : finished) left -= range.end - range.first;
  return left;
}

std::uint64_t SlicesLeft::at(std::uint64_t index) {
  for (; !ahead_.empty() && ahead_.front().first <= index + skipped_; ahead_ = ahead_.subspan(1))
    skipped_ += ahead_.front().end - ahead_.front().first;
  return index + skipped_;
}

void HalfDone::add_finished(std::span<const std::uint64_t> made_by_place) {
  std::vector<SliceRange> merged;
  auto older = finished.begin();
  std::uint64_t skipped = 0;
  const auto slice_at = [&](std::uint64_t index) {
    for (; older != finished.end() && older->first <= index + skipped; ++older) {
      append(merged, *older);
      skipped += older->end - older->first;
    }
    return index + skipped;
  };
  for (const SliceRange& made : ranges_of(made_by_place)) {
    const std::uint64_t first = slice_at(made.first);
    append(merged, {first, first + 1});
    // What lies between two that were next to each other among those left was finished before.
    const std::size_t place = merged.size() - 1;
    const std::uint64_t last = slice_at(made.end - 1);
    merged.resize(place + 1);
    merged.back().end = last + 1;
  }
  for (; older != finished.end(); ++older) append(merged, *older);
  finished = std::move(merged);
}

HalfDone HalfDone::only_those_beyond(const HalfDone& earlier) const {
  std::vector<SliceRange> others = earlier.finished;
  std::uint64_t end = 0;
  for (const SliceRange& range : finished)
    others.push_back({std::exchange(end, range.end), range.first});
  others.push_back({end, slices});
  std::ranges::sort(others, {}, &SliceRange::first);
  HalfDone rest{container, slices};
  for (const SliceRange& range : others) append(rest.finished, range);
  return rest;
}

bool HalfDone::is_sound() const {
  const auto is_wrong = [&](const SliceRange& range) {
    return range.first >= range.end || range.end > slices;
  };
  const auto touch = [](const SliceRange& one, const SliceRange& next) {
    return one.end >= next.first;
  };
  return std::ranges::none_of(finished, is_wrong) &&
         std::ranges::adjacent_find(finished, touch) == finished.end() &&
         (finished.empty() || attempts.empty());
}

}  // namespace relay::state
