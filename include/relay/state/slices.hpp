// What a call of State::run_resumable is told: which phases it runs, and what its slices may write.
#pragma once

#include <cstdint>

namespace relay {

/// The one phase that a call runs. The first is 0.
struct Phase {
  explicit Phase(std::uint64_t phase) : number(phase) {}
  std::uint64_t number;
};

/// A call runs the phases that are left below `end`. That counts those of earlier calls too.
struct Until {
  explicit Until(std::uint64_t first_not_run) : end(first_not_run) {}
  std::uint64_t end;
};

namespace detail {

template <typename T>
struct Unsaved {
  T& object;
};

}  // namespace detail

/// Lets slices write to an object of the program's own, such as a buffer or a cache. No result may
/// depend on what they leave there, since after a loss the finished slices are not made again.
template <typename T>
detail::Unsaved<T> unsaved(T& object) {
  return {object};
}

}  // namespace relay
