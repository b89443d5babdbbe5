#include "relay/updates/detail/huge_pages.hpp"

#include <sys/mman.h>
#include <unistd.h>

#include <cstdint>
#include <memory>
#include <new>

#include "os/mapping.hpp"

namespace relay::detail {
namespace {

std::size_t in_whole_pages(std::size_t bytes) {
  static const auto page_bytes = static_cast<std::size_t>(::sysconf(_SC_PAGESIZE));
  return (bytes + page_bytes - 1) / page_bytes * page_bytes;
}

}  // namespace

void* map_huge_pages(std::size_t bytes) {
  const std::size_t kept_bytes = in_whole_pages(bytes);
  void* const mapped = ::mmap(nullptr, kept_bytes + huge_page_bytes, PROT_READ | PROT_WRITE,
                              MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  if (mapped == MAP_FAILED) throw std::bad_alloc{};

  // The highest aligned place adjoins the mapping before, so that the kernel counts them as one.
  const std::size_t tail_bytes = reinterpret_cast<std::uintptr_t>(mapped) % huge_page_bytes;
  const std::size_t head_bytes = huge_page_bytes - tail_bytes;
  std::byte* const start = static_cast<std::byte*>(mapped) + head_bytes;
  ::munmap(mapped, head_bytes);
  if (tail_bytes > 0) ::munmap(start + kept_bytes, tail_bytes);
  // If this is refused, small pages do.
  ::madvise(start, kept_bytes, MADV_HUGEPAGE);
  return start;
}

void ask_for_huge_pages(void* start, std::size_t bytes) noexcept {
  if (std::align(huge_page_bytes, huge_page_bytes, start, bytes) == nullptr) return;
  ::madvise(start, bytes - bytes % huge_page_bytes, MADV_HUGEPAGE);
}

void unmap_huge_pages(void* start, std::size_t bytes) noexcept {
  ::munmap(start, in_whole_pages(bytes));
}

void keep_to_small_pages(void* start, std::size_t bytes) noexcept {
  ::madvise(start, bytes, MADV_NOHUGEPAGE);
}

void discard_huge_pages(void* start, std::size_t bytes) noexcept {
  if (std::align(huge_page_bytes, huge_page_bytes, start, bytes) == nullptr) return;
  ::madvise(start, bytes - bytes % huge_page_bytes, MADV_DONTNEED);
}

void discard_pages(void* start, std::size_t bytes) noexcept {
  const std::size_t page_bytes = in_whole_pages(1);
  if (std::align(page_bytes, page_bytes, start, bytes) == nullptr) return;
  ::madvise(start, bytes - bytes % page_bytes, MADV_DONTNEED);
}

void trim_heap() noexcept {
  os::trim_heap();
}

}  // namespace relay::detail
