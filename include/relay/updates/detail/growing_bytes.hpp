// Bytes in one piece that only grow at their end. The kernel moves their pages when they need more
// room, so they are never there twice.
#pragma once

#include <cstddef>
#include <functional>
#include <memory>
#include <span>

namespace relay::detail {

/// A copy shares the bytes, until one of the two grows.
class GrowingBytes {
 public:
  std::size_t size() const { return size_; }
  std::span<const std::byte> view() const;
  /// Whoever holds it keeps the view() of that time valid.
  std::shared_ptr<const void> owner() const { return pages_; }

  /// Returns where that many more go, which count only after grow(). Throws std::bad_alloc.
  std::byte* make_room(std::size_t bytes);
  void grow(std::size_t bytes) { size_ += bytes; }

  /// Gives take() all of them in turn, in multiples of `unit`, and frees each step behind it. That
  /// must not throw.
  void drain(std::size_t unit, const std::function<void(std::span<const std::byte>)>& take) &&;

 private:
  class Pages;

  std::shared_ptr<Pages> pages_;
  /// Copies share this too, and views don't. Only a copy could write behind the end.
  std::shared_ptr<const char> right_to_grow_;
  std::size_t size_ = 0;
};

}  // namespace relay::detail
