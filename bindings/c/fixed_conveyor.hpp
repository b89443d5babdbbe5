// A ByteConveyor for items behind void pointers, which copies the usual sizes without a call.
#pragma once

#include <cstddef>
#include <cstring>
#include <type_traits>

#include "relay/byte_conveyor.hpp"

namespace relay::c {

class FixedConveyor : public ByteConveyor {
 public:
  using ByteConveyor::ByteConveyor;
  using ByteConveyor::enter;
  using ByteConveyor::forbid_unpull;
  using ByteConveyor::gate;
  using ByteConveyor::pull_records;
  using ByteConveyor::pull_state;
  using ByteConveyor::push_state;

  /// Calls `body` with the epoch's item size, as a constant where that is a usual one.
  template <typename Body>
  [[gnu::always_inline]] auto with_item_bytes(Body body) {
    if (item_bytes() == 8) return body(Constant<8>{});
    if (item_bytes() == 16) return body(Constant<16>{});
    if (item_bytes() == 24) return body(Constant<24>{});
    if (item_bytes() == 32) return body(Constant<32>{});
    if (item_bytes() == 4) return body(Constant<4>{});
    return body(item_bytes());
  }

  // These two need an Entry.
  [[gnu::always_inline]] bool push(Rank target, const void* item, std::size_t bytes) {
    return push_item(target, item, bytes);
  }

  [[gnu::always_inline]] bool pull(void* item, Rank* from, std::size_t bytes) {
    const std::byte* const record = pull_record();
    if (record != nullptr) read(record, item, from, bytes);
    return record != nullptr;
  }

  // These two give up where they would have to make a call, so their caller needs no stack frame.
  bool push_at_once(Rank target, const void* item) {
    return with_item_bytes(
        [&](auto bytes) { return is_constant(bytes) && push_quickly(target, item, bytes); });
  }

  bool pull_at_once(void* item, Rank* from) {
    return with_item_bytes([&](auto bytes) {
      return is_constant(bytes) &&
             pull_quickly([&](const std::byte* record) { read(record, item, from, bytes); });
    });
  }

 private:
  [[gnu::always_inline]] void read(const std::byte* record, void* item, Rank* from,
                                   std::size_t bytes) const {
    if (from != nullptr) *from = sender_of(record, bytes);
    std::memcpy(item, record, bytes);
  }

  template <std::size_t Bytes>
  using Constant = std::integral_constant<std::size_t, Bytes>;

  static constexpr bool is_constant(auto bytes) { return std::is_class_v<decltype(bytes)>; }
};

}  // namespace relay::c
