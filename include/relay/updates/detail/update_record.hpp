// An update as it travels.
#pragma once

#include <algorithm>
#include <concepts>
#include <cstdint>
#include <type_traits>
#include <vector>

#include "relay/conveyor.hpp"

namespace relay::detail {

template <typename T>
concept ListOfItems = std::same_as<T, std::vector<typename T::value_type>> &&
    Item<typename T::value_type> && !std::same_as<T, std::vector<bool>>;

template <typename Key, typename Argument, bool IsErasable>
struct UpdateRecord {
  Key local_key;
  Argument argument;
};

/// The flag takes all the room that it would otherwise leave as padding. Bytes that are always zero
/// are left out between nodes, and padding is not.
template <typename Key, typename Argument>
struct UpdateRecord<Key, Argument, true> {
  static constexpr std::size_t alignment = std::max(alignof(Key), alignof(Argument));
  using Flag = std::conditional_t<alignment >= 8, std::uint64_t,
                                  std::conditional_t<alignment == 4, std::uint32_t, std::uint8_t>>;

  Key local_key;
  [[no_unique_address]] Argument argument;
  Flag erases = 0;
};

}  // namespace relay::detail
