// An update as it travels.
#pragma once

#include <algorithm>
#include <array>
#include <concepts>
#include <cstdint>
#include <type_traits>
#include <vector>

#include "relay/conveyor.hpp"

namespace relay::detail {

template <typename T>
concept ListOfItems = std::same_as<T, std::vector<typename T::value_type>> &&
    Item<typename T::value_type> && !std::same_as<T, std::vector<bool>>;

/// With `IsCount`, one record may stand for as many updates as its argument says.
template <typename Key, typename Argument, bool IsErasable, bool IsCount = false>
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

/// Updates that did not arrive as they are. Their senders are forgotten.
template <typename Update>
struct UpdateRun {
  static constexpr std::size_t capacity = std::clamp<std::size_t>(8192 / sizeof(Update), 1, 512);

  Arrivals<Update> arrivals() const { return view(updates.data(), size); }

  /// There must be room for one more after them.
  static Arrivals<Update> view(const void* first, std::size_t count) {
    static constexpr Rank any_sender = 0;
    return Arrivals<Update>{{.first = static_cast<const std::byte*>(first),
                             .count = count,
                             .item_bytes = sizeof(Update),
                             .record_bytes = sizeof(Update),
                             .senders = &any_sender}};
  }

  /// A tag is read past each record, and masked away.
  std::array<Update, capacity + 1> updates;
  std::size_t size = 0;
};

}  // namespace relay::detail
