// For a binding that has its updates in arrays.
#pragma once

#include <cstddef>

#include "relay/updates/container.hpp"

namespace relay::detail {

struct ManyUpdates {
  /// As try_update(key_at(index), argument_at(index)) for each index until one is refused, but with
  /// one check of the thread for many. Returns how many were taken. It is a function of its own, or
  /// the loop's variables would not all get registers.
  template <typename Part, typename Operation, typename Argument>
  [[gnu::noinline]] static std::size_t try_each(Container<Part, Operation, Argument>& container,
                                                std::size_t count, auto key_at, auto argument_at) {
    using Receiver = Container<Part, Operation, Argument>;
    const auto make = [&](std::size_t index) __attribute__((always_inline)) {
      const auto place = container.part_.place_of(key_at(index));
      return Addressed<typename Receiver::Update>{{place.local_key, argument_at(index)},
                                                  place.owner};
    };
    for (std::size_t next = 0;; ++next) {
      // Counts choose their way one by one.
      if constexpr (!Receiver::is_counting)
        next = container.chute_.send_while_room(next, count, make);
      if (next == count || !container.try_update(key_at(next), argument_at(next))) return next;
    }
  }
};

}  // namespace relay::detail
