// Makes a vector whose memory is checked against a limit before it is filled.
#pragma once

#include <cstddef>
#include <vector>

namespace relay::crew {

/// Calls admit(bytes) before the memory is mapped, and take(memory, bytes) before it is filled.
template <typename T>
std::vector<T> make_large_vector(std::size_t size, auto admit, auto take) {
  admit(size * sizeof(T));
  std::vector<T> values;
  values.reserve(size);
  take(values.data(), size * sizeof(T));
  values.resize(size);
  return values;
}

}  // namespace relay::crew
