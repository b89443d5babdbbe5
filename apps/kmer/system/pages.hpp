// Large allocations of zeroed memory, on huge pages where the kernel has them: first touches then
// cost far less.
#pragma once

#include <cstddef>
#include <memory>

namespace kmer {

class Pages {
 public:
  Pages() : memory_(nullptr, Unmap{0}) {}
  /// Throws std::bad_alloc.
  explicit Pages(std::size_t bytes);

  template <typename T>
  T* as() const {
    return static_cast<T*>(memory_.get());
  }

 private:
  struct Unmap {
    std::size_t bytes;
    void operator()(void* memory) const;
  };

  std::unique_ptr<void, Unmap> memory_;
};

}  // namespace kmer
