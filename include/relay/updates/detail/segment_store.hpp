// The memory of a hash table's segments, which are equal and several to a huge page.
#pragma once

#include <algorithm>
#include <bit>
#include <cstddef>
#include <utility>
#include <vector>

#include "relay/base/detail/own_work.hpp"
#include "relay/updates/detail/huge_pages.hpp"

namespace relay::detail {

/// It doubles until it fills a huge page. From then on it grows by one at a time, and no slot
/// moves.
template <typename Slot>
class SegmentStore {
 public:
  /// With room for one segment.
  explicit SegmentStore(std::size_t segment_slots)
      : segment_slots_(segment_slots),
        segments_a_page_(
            std::bit_ceil((huge_page_bytes - 1) / (segment_slots * sizeof(Slot)) + 1)) {
    pages_.emplace_back(segment_slots);
  }
  SegmentStore(const SegmentStore&) = default;
  SegmentStore(SegmentStore&&) noexcept = default;
  SegmentStore& operator=(SegmentStore&& other) noexcept {
    if (this == &other) return *this;
    free_pages();
    segment_slots_ = other.segment_slots_;
    segments_a_page_ = other.segments_a_page_;
    slots_ = other.slots_;
    pages_ = std::move(other.pages_);
    return *this;
  }
  ~SegmentStore() { free_pages(); }

  std::size_t memory_bytes() const { return slots_ * sizeof(Slot); }
  /// In segments.
  std::size_t capacity() const { return slots_ / segment_slots_; }

  Slot* segment(std::size_t index) {
    return pages_[index / segments_a_page_].data() + index % segments_a_page_ * segment_slots_;
  }

  /// The new slots are Slot{}. Returns whether the others have moved.
  bool grow() {
    const bool doubles = capacity() < segments_a_page_;
    if (doubles) {
      LargeVector<Slot> doubled(2 * slots_);
      std::ranges::move(pages_.front(), doubled.begin());
      pages_.front() = std::move(doubled);
    } else {
      pages_.emplace_back(segments_a_page_ * segment_slots_);
    }
    slots_ = pages_.size() * pages_.front().size();
    return doubles;
  }

 private:
  /// Millions of lists take seconds.
  [[gnu::noinline]] void free_pages() {
    if (pages_.size() < 2) return;
    const OwnWork own;
    pages_.clear();
  }

  std::size_t segment_slots_;
  std::size_t segments_a_page_;
  std::size_t slots_ = segment_slots_;
  std::vector<LargeVector<Slot>> pages_;
};

}  // namespace relay::detail
