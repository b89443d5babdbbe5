// Memory for large tables. On small pages, nearly every update of one would miss the TLB as well as
// the cache.
#pragma once

#include <cstddef>
#include <memory>
#include <vector>

namespace relay::detail {

inline constexpr std::size_t huge_page_bytes = std::size_t{2} << 20;

/// Aligned to a huge page, and on such pages if the system gives them. Throws std::bad_alloc.
void* map_huge_pages(std::size_t bytes);
void unmap_huge_pages(void* start, std::size_t bytes) noexcept;
/// For memory from the heap that has not been touched yet. The system may refuse.
void ask_for_huge_pages(void* start, std::size_t bytes) noexcept;
/// For the end of a mapping, which may stay mostly unused.
void keep_to_small_pages(void* start, std::size_t bytes) noexcept;
/// Frees those that lie wholly in that range. They read as zeros afterwards.
void discard_huge_pages(void* start, std::size_t bytes) noexcept;
/// The same for small pages. The heap would keep them, if they were only given back to it.
void discard_pages(void* start, std::size_t bytes) noexcept;
/// Gives the system what is free in the heap.
void trim_heap() noexcept;

/// Anything smaller than a huge page comes from the heap.
template <typename T>
struct HugePageAllocator {
  using value_type = T;

  HugePageAllocator() = default;
  template <typename Other>
  explicit HugePageAllocator(const HugePageAllocator<Other>& /*other*/) {}

  T* allocate(std::size_t count) {
    if (!is_large(count)) return std::allocator<T>{}.allocate(count);
    return static_cast<T*>(map_huge_pages(count * sizeof(T)));
  }

  void deallocate(T* start, std::size_t count) noexcept {
    if (!is_large(count)) return std::allocator<T>{}.deallocate(start, count);
    unmap_huge_pages(start, count * sizeof(T));
  }

  static bool is_large(std::size_t count) { return count * sizeof(T) >= huge_page_bytes; }

  bool operator==(const HugePageAllocator&) const = default;
};

template <typename T>
using LargeVector = std::vector<T, HugePageAllocator<T>>;

}  // namespace relay::detail
