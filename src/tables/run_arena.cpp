// Hands out the memory of runs: see run_arena.hpp.
#include "relay/updates/detail/run_arena.hpp"

#include <new>
#include <utility>

#include "relay/updates/detail/huge_pages.hpp"

namespace relay::detail {
namespace {

/// A smaller run comes from the heap, or it might keep a whole page for itself.
constexpr std::size_t least_run_bytes = std::size_t{16} << 10;
/// With this many to a mapping, little is left over at its end.
constexpr std::size_t runs_a_mapping = 12;
/// A larger run has a mapping of its own.
constexpr std::size_t most_run_bytes = 4 * huge_page_bytes;

std::size_t rounded_up(std::size_t bytes, std::size_t unit) {
  return (bytes + unit - 1) / unit * unit;
}

std::shared_ptr<std::byte> map_pages(std::size_t bytes) {
  return {static_cast<std::byte*>(map_huge_pages(bytes)),
          [bytes](std::byte* start) { unmap_huge_pages(start, bytes); }};
}

}  // namespace

std::shared_ptr<std::byte> RunArena::allocate(std::size_t bytes) {
  if (bytes < least_run_bytes) {
    return {static_cast<std::byte*>(::operator new(bytes)),
            [](std::byte* start) { ::operator delete(start); }};
  }
  if (bytes > most_run_bytes) return map_pages(bytes);

  bytes = rounded_up(bytes, alignof(std::max_align_t));
  std::shared_ptr<std::byte> pages = pages_.lock();
  if (!pages || used_bytes_ + bytes > page_bytes_) {
    const std::size_t page_bytes = rounded_up(runs_a_mapping * bytes, huge_page_bytes);
    pages_ = pages = map_pages(page_bytes);
    page_bytes_ = page_bytes;
    used_bytes_ = 0;
  }
  return {pages, pages.get() + std::exchange(used_bytes_, used_bytes_ + bytes)};
}

}  // namespace relay::detail
