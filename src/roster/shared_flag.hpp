// An atomic flag in memory that another process can write. Whatever byte that leaves is a value,
// where for a bool it would be undefined behaviour.
#pragma once

#include <atomic>
#include <cstdint>

namespace relay {

class SharedFlag {
 public:
  SharedFlag& operator=(bool is_set) {
    byte_ = is_set ? 1 : 0;
    return *this;
  }
  bool load(std::memory_order order = std::memory_order_seq_cst) const {
    return byte_.load(order) != 0;
  }
  bool exchange(bool is_set) { return byte_.exchange(is_set ? 1 : 0) != 0; }
  // NOLINTNEXTLINE(google-explicit-constructor): it reads as an atomic<bool> does.
  operator bool() const { return load(); }

 private:
  std::atomic<std::uint8_t> byte_ = 0;
};

}  // namespace relay
