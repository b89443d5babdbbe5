// A loop whose stores go to addresses that it has to load.
#pragma once

#include <cstddef>

namespace relay::detail {

/// As use(read(index)) for each index in order, but several are read before the first is used. On
/// some machines a load waits for the addresses of all earlier stores, and that wait is then
/// shared. See journal/2281-loads-before-stores.md.
[[gnu::always_inline]] inline void in_groups(std::size_t count, auto read, auto use) {
  std::size_t index = 0;
  for (; index + 4 <= count; index += 4) {
    const auto first = read(index);
    const auto second = read(index + 1);
    const auto third = read(index + 2);
    const auto fourth = read(index + 3);
    use(first);
    use(second);
    use(third);
    use(fourth);
  }
  for (; index < count; ++index) use(read(index));
}

}  // namespace relay::detail
