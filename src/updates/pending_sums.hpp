// Additions that arrive once a chute may set no more aside. A sum for each key takes about as much
// room as a hash map of those keys would, so their senders need not wait. See
// journal/284-sums-for-a-waiting-target.md.
#pragma once

#include <array>
#include <cstddef>
#include <cstdint>
#include <functional>
#include <span>

#include "relay/updates/detail/chute.hpp"
#include "relay/updates/detail/hash_table.hpp"

namespace relay::detail {

class PendingSums {
 public:
  explicit PendingSums(AdditionLayout layout) : layout_(layout) {}

  void add(std::span<const std::byte> item);
  /// One item for each key.
  void for_each(const std::function<void(std::span<const std::byte>)>& visit) const;

  std::size_t memory_bytes() const { return sums_.memory_bytes(); }

 private:
  using Key = std::array<std::uint64_t, AdditionLayout::most_key_bytes / sizeof(std::uint64_t)>;

  AdditionLayout layout_;
  HashTable<Key, std::uint64_t> sums_;
};

}  // namespace relay::detail
