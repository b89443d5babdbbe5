// Lets a test's slices count, wait and die, through a closure that is the call's last argument:
//
//   state.run_resumable(relay::Phase{0}, slices, call_closure, [&](std::uint64_t slice) { ... });
#pragma once

#include <cstdint>

struct CallClosure {
  void operator()(std::uint64_t slice, const auto& closure) const { closure(slice); }
  void operator()(std::uint64_t first, auto second, const auto& closure) const {
    closure(first, second);
  }
  void operator()(std::uint64_t phase, std::uint64_t slice, auto update,
                  const auto& closure) const {
    closure(phase, slice, update);
  }
};

inline constexpr CallClosure call_closure;
