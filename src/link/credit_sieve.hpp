// Takes the credit out of a stream as it leaves the socket, which may be long before its frames are
// opened. Bare credits go no further, so they can't pile up behind frames that nobody reads.
#pragma once

#include <array>
#include <cstddef>
#include <span>

#include "link/credit.hpp"
#include "link/frame.hpp"

namespace relay {

class CreditSieve {
 public:
  explicit CreditSieve(FrameSequence sequence) : sequence_(sequence) {}

  /// Puts the part of a header that the last bytes ended with at the front of `room`, which must be
  /// larger than a header. Returns its size. The stream's next bytes belong behind it.
  std::size_t resume(std::span<std::byte> room) const;
  /// Leaves only frames at the front of `bytes`, which start as resume() said. Returns their size.
  std::size_t sift(std::span<std::byte> bytes, Credit& credit);
  /// Nothing from the damaged header on has been let through.
  bool has_found_damage() const { return has_found_damage_; }

 private:
  FrameSequence sequence_;
  std::size_t payload_bytes_left_ = 0;
  std::array<std::byte, frame_header_bytes> unfinished_header_{};
  std::size_t unfinished_bytes_ = 0;
  bool has_found_damage_ = false;
};

}  // namespace relay
