// Overflow memory: a queue, of fixed capacity, of items that a conveyor has not yet taken.
#pragma once

#include <cstddef>
#include <cstdint>
#include <memory>
#include <span>

#include "relay/base/rank.hpp"

namespace relay::detail {

class Backlog {
 public:
  struct Entry {
    Rank target;
    std::span<const std::byte> item;
  };

  /// Pages are touched only as the queue grows.
  explicit Backlog(std::size_t capacity_bytes);

  bool empty() const { return used_bytes_ == 0; }
  std::size_t size() const { return size_; }
  std::size_t used_bytes() const { return used_bytes_; }
  std::size_t capacity_bytes() const { return capacity_bytes_; }

  /// False if there is no room. An item lies in one piece, so up to one item's worth may go unused.
  [[nodiscard]] bool push(Rank target, std::span<const std::byte> item);
  /// The item stays where it is until pop().
  Entry front() const;
  void pop();

 private:
  struct Header {
    Rank target;
    std::uint32_t item_bytes;
  };

  std::size_t capacity_bytes_;
  std::unique_ptr<std::byte[]> memory_;
  std::size_t size_ = 0;
  std::size_t used_bytes_ = 0;
  // The older entries run from front_ to back_. Once the end of the memory is reached, newer ones
  // run from its start to wrapped_back_.
  std::size_t front_ = 0;
  std::size_t back_ = 0;
  std::size_t wrapped_back_ = 0;
};

}  // namespace relay::detail
