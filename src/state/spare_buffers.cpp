#include "state/spare_buffers.hpp"

#include <algorithm>
#include <span>
#include <utility>

#include "os/mapping.hpp"

namespace relay::state {

using detail::Bytes;

void SpareBuffers::give(Bytes buffer) {
  // Smaller ones are the heap's to reuse.
  if (buffer.capacity() < detail::huge_page_bytes) return;
  os::let_kernel_reclaim(std::as_writable_bytes(std::span{buffer}));
  by_capacity_.emplace(buffer.capacity(), std::move(buffer));
}

void SpareBuffers::make_up_for(std::size_t fresh_bytes) {
  if (by_capacity_.empty()) return;
  owed_bytes_ += static_cast<std::ptrdiff_t>(fresh_bytes);
  while (std::cmp_greater_equal(owed_bytes_, detail::huge_page_bytes / 4) &&
         !by_capacity_.empty()) {
    owed_bytes_ -= std::ssize(by_capacity_.extract(by_capacity_.begin()).mapped());
  }
}

Bytes SpareBuffers::take(std::size_t bytes) {
  const auto fit = by_capacity_.lower_bound(bytes);
  if (fit != by_capacity_.end() && fit->first <= 2 * bytes) {
    Bytes buffer = std::move(by_capacity_.extract(fit).mapped());
    make_up_for(bytes - std::min(bytes, buffer.size()));
    return buffer;
  }
  if (bytes >= detail::huge_page_bytes) make_up_for(bytes);
  // Room to grow takes no memory until it is used.
  Bytes buffer;
  buffer.reserve(bytes + bytes / 4);
  if (buffer.capacity() >= detail::huge_page_bytes) {
    const std::size_t in_whole_pages = bytes - bytes % detail::huge_page_bytes;
    detail::keep_to_small_pages(buffer.data() + in_whole_pages, buffer.capacity() - in_whole_pages);
  }
  return buffer;
}

}  // namespace relay::state
