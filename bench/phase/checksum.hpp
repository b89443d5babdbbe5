// Sums that are linear in the updates, so that replaying the keys gives them, in any order and by
// any processes, and so does walking a correct table.
#pragma once

#include <array>
#include <cstddef>
#include <cstdint>

#include "phase/keys.hpp"

namespace bench::phase {

struct Checksum {
  std::uint64_t updates = 0;
  std::uint64_t by_key = 0;
  std::uint64_t by_element = 0;
  /// Modulo 2^16, as the counters are.
  std::array<std::uint16_t, 8> by_extension{};
  /// Entries that are at the wrong owner, or that a look-up does not find.
  std::uint64_t misplaced = 0;

  void add_key(std::uint64_t key, std::uint64_t times) {
    updates += times;
    by_key += weight_of(key) * times;
  }
  void add_element(std::uint64_t key, std::uint64_t element) {
    by_element += weight_of(key) * mix(element + 1);
  }
  void add_extension(std::uint64_t key, std::size_t which, std::uint64_t times) {
    by_extension[which] += static_cast<std::uint16_t>(weight_of(key) * times);
  }

  void operator+=(const Checksum& other) {
    updates += other.updates;
    by_key += other.by_key;
    by_element += other.by_element;
    for (std::size_t which = 0; which < by_extension.size(); ++which) {
      by_extension[which] += other.by_extension[which];
    }
    misplaced += other.misplaced;
  }
  bool operator==(const Checksum&) const = default;

 private:
  /// Odd, so that no error in one count cancels itself.
  static std::uint64_t weight_of(std::uint64_t key) { return mix(key ^ 0x5851f42d4c957f2d) | 1; }
};

}  // namespace bench::phase
