// The memory of a hash table's segments, which are equal and several to a huge page.
#pragma once

#include <algorithm>
#include <bit>
#include <cstddef>
#include <vector>

#include "relay/updates/detail/huge_pages.hpp"

namespace relay::detail {

/// It doubles until it fills a huge page, and then grows by one at a time. Slots never move.
template <typename Slot>
class SegmentStore {
 public:
  /// With one segment.
  explicit SegmentStore(std::size_t segment_slots) : segment_slots_(segment_slots) {
    chunks_.emplace_back(segment_slots);
  }

  std::size_t memory_bytes() const { return segments_ * segment_slots_ * sizeof(Slot); }

  /// The first slot of a segment, which is made if it is the next. Its slots then are Slot{}.
  Slot* segment(std::size_t index) {
    const std::size_t per_page = std::bit_ceil((huge_page_bytes - 1) / segment_bytes() + 1);
    if (index == segments_) {
      const std::size_t added = std::min(segments_, per_page);
      chunks_.emplace_back(added * segment_slots_);
      segments_ += added;
    }
    if (index < per_page) {
      return chunks_[std::bit_width(index)].data() +
             (index - std::bit_floor(index)) * segment_slots_;
    }
    return chunks_[std::bit_width(per_page) - 1 + index / per_page].data() +
           index % per_page * segment_slots_;
  }

 private:
  std::size_t segment_bytes() const { return segment_slots_ * sizeof(Slot); }

  std::size_t segment_slots_;
  std::size_t segments_ = 1;
  std::vector<LargeVector<Slot>> chunks_;
};

}  // namespace relay::detail
