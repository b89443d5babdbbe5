// A small window that stands in for a large one in shared memory, and is copied there with stores
// that bypass the cache.
//
// A plain store must first fetch its line, from memory or from the core that last read it. On a
// wide node the rings are far larger than the caches, and those fetches are a third of all the
// traffic to memory. A store that fills a whole line and bypasses the cache fetches nothing.
#pragma once

#include <array>
#include <cstddef>
#include <span>

namespace relay {

class Stage {
 public:
  static constexpr std::size_t line_bytes = 64;
  /// The stages of a porter's links should all fit the first-level cache.
  static constexpr std::size_t window_bytes = 1024;

  /// Whether this processor has such stores, and the room is large and its records small enough.
  static bool suits(std::size_t room_bytes, std::size_t record_bytes);

  /// Returns the first window on `room`, which holds a whole number of records.
  std::span<std::byte> open(std::span<std::byte> room, std::size_t record_bytes);
  /// Takes a window that has been written up to `next`: its end, or a little further by an escape.
  /// Returns the next window, which is empty if the room is full too.
  std::span<std::byte> refill(std::byte* next);
  /// Puts all that was written, up to `next`, into the room. Later stores are ordered after that.
  void close(const std::byte* next);

  /// How much of the room is taken when the window has been written up to `next`.
  std::size_t filled_bytes(const std::byte* next) const {
    return copied_bytes_ + static_cast<std::size_t>(next - waiting_);
  }

 private:
  std::span<std::byte> window_from(std::byte* next) const;

  /// A byte has the same place in its line here as it will have in the room.
  alignas(line_bytes) std::array<std::byte, window_bytes + 2 * line_bytes> buffer_;
  std::span<std::byte> room_;
  std::size_t copied_bytes_ = 0;
  /// The first byte of the buffer that is yet to be copied.
  std::byte* waiting_ = nullptr;
  std::size_t whole_window_bytes_ = 0;
};

}  // namespace relay
