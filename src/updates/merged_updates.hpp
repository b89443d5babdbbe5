// Updates that arrive once a chute may set no more aside. One for each key takes about as much room
// as a hash map of those keys would, so their senders need not wait. See
// journal/284-sums-for-a-waiting-target.md.
#pragma once

#include <array>
#include <cstddef>
#include <cstdint>
#include <functional>
#include <span>

#include "relay/updates/detail/hash_table.hpp"
#include "relay/updates/detail/merge_rule.hpp"

namespace relay::detail {

class MergedUpdates {
 public:
  explicit MergedUpdates(const MergeRule& rule) : rule_(rule) {}

  /// Returns whether its key is new.
  bool add(std::span<const std::byte> item);
  /// One item for each key.
  void for_each(const std::function<void(std::span<const std::byte>)>& visit) const;

  std::size_t memory_bytes() const { return merged_.memory_bytes(); }

 private:
  using Key = std::array<std::uint64_t, MergeRule::most_key_bytes / sizeof(std::uint64_t)>;

  const MergeRule& rule_;
  HashTable<Key, MergeRule::Field> merged_;
};

}  // namespace relay::detail
