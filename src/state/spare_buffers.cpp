#include "state/spare_buffers.hpp"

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

Bytes SpareBuffers::take(std::size_t bytes) {
  const auto fit = by_capacity_.lower_bound(bytes);
  if (fit != by_capacity_.end() && fit->first <= 2 * bytes) {
    return std::move(by_capacity_.extract(fit).mapped());
  }
  // The state has changed its size, and the spares must not come on top of the fresh buffers.
  for (std::size_t freed = 0; freed + detail::huge_page_bytes <= bytes && !by_capacity_.empty();) {
    freed += by_capacity_.extract(by_capacity_.begin()).key();
  }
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
