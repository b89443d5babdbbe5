// Frames that were taken out of a socket before their turn, to reach the credit behind them. It is
// a ring that starts again from the front when empty, so pages are touched only as needed. No I/O.
#pragma once

#include <cstddef>
#include <memory>
#include <span>

namespace relay {

class Spill {
 public:
  explicit Spill(std::size_t window_bytes);

  bool is_empty() const { return held_bytes_ == 0; }
  /// Where the next bytes go. It is larger than a header unless more than the window is held.
  std::span<std::byte> room();
  /// Keeps the front of the room.
  void add(std::size_t bytes);
  /// Returns how much of `destination` it filled.
  std::size_t take(std::span<std::byte> destination);

 private:
  std::size_t end() const { return (start_ + held_bytes_) % ring_bytes_; }

  std::size_t ring_bytes_;
  /// The ring, and then an overhang that stands in for its front.
  std::unique_ptr<std::byte[]> memory_;
  std::size_t start_ = 0;
  std::size_t held_bytes_ = 0;
};

}  // namespace relay
