// What one slice of a resumable phase has sent, so that a later attempt can tell whether its slices
// are still the same. See journal/2403-a-witness-slice.md.
#pragma once

#include <cstdint>

#include "relay/updates/detail/value_digest.hpp"

namespace relay::detail {

/// While an Updates has one, all that the program sends takes the slow path.
struct Witness {
  /// The rest of the slice goes unseen, and so at full speed unless it is dropped.
  static constexpr std::uint64_t most_updates = 1024;

  std::uint64_t updates = 0;
  /// Their order and their targets don't count.
  std::uint64_t digest = 0;
  /// The items of mailboxes pass in any case, since the slice may wait for an answer.
  bool drops_updates = false;
  bool has_passed_mail = false;
};

/// Of what has no padding.
template <typename... Values>
std::uint64_t digest_for_witness(const Values&... values) {
  std::uint64_t digest = 0;
  const auto add = [&]<typename Value>(const Value& value) {
    if constexpr (has_exact_digest<Value>()) digest_saved(digest, value);
  };
  (add(values), ...);
  return digest;
}

}  // namespace relay::detail
