// The records of a counting hash map that are no updates.
//
// Every key with every amount is an update, but only for the key's owner. So a record is a message
// if its receiver does not own its key, and the lowest byte of its amount is one of these. Few
// amounts have such a byte, so few keys have to be hashed to tell.
#pragma once

#include <concepts>
#include <cstddef>
#include <cstdint>

namespace relay::detail {

enum class RecordKind : std::uint8_t {
  // Between a helper and its client: see helper_leases.hpp.
  ask = 0xa4,
  accept,
  release,
  /// The first record of a KeyRun.
  run,
};

inline constexpr std::byte bit_of_every_kind{0x80};

[[gnu::always_inline]] constexpr RecordKind kind_in(std::integral auto amount) {
  return static_cast<RecordKind>(static_cast<std::uint8_t>(amount));
}

[[gnu::always_inline]] constexpr bool may_be_message(std::integral auto amount) {
  return kind_in(amount) >= RecordKind::ask && kind_in(amount) <= RecordKind::run;
}

}  // namespace relay::detail
