#include "relay/updates/detail/growing_bytes.hpp"

#include <sys/mman.h>

#include <algorithm>
#include <new>
#include <utility>

#include "relay/updates/detail/huge_pages.hpp"

namespace relay::detail {
namespace {

/// With fewer bytes, the part-filled huge page at the end would be too large a share.
constexpr std::size_t least_bytes_on_huge_pages = 4 * huge_page_bytes;

/// Room that is not touched takes no memory.
std::size_t capacity_for(std::size_t bytes) {
  return ((bytes + bytes / 4) / huge_page_bytes + 1) * huge_page_bytes;
}

}  // namespace

class GrowingBytes::Pages {
 public:
  explicit Pages(std::size_t bytes) {
    adopt(::mmap(nullptr, bytes, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0),
          bytes);
  }
  Pages(const Pages&) = delete;
  Pages& operator=(const Pages&) = delete;
  ~Pages() { ::munmap(room_.data(), room_.size()); }

  std::span<std::byte> room() const { return room_; }
  void widen(std::size_t bytes) {
    adopt(::mremap(room_.data(), room_.size(), bytes, MREMAP_MAYMOVE), bytes);
  }

 private:
  void adopt(void* start, std::size_t bytes) {
    if (start == MAP_FAILED) throw std::bad_alloc{};
    room_ = {static_cast<std::byte*>(start), bytes};
    // It covers all, since mremap() takes only what the kernel counts as one mapping.
    ::madvise(start, bytes, bytes > least_bytes_on_huge_pages ? MADV_HUGEPAGE : MADV_NOHUGEPAGE);
  }

  std::span<std::byte> room_;
};

std::span<const std::byte> GrowingBytes::view() const {
  return pages_ ? pages_->room().first(size_) : std::span<std::byte>{};
}

std::byte* GrowingBytes::make_room(std::size_t bytes) {
  if (right_to_grow_.use_count() == 1 && size_ + bytes <= pages_->room().size())
    return pages_->room().data() + size_;
  if (pages_.use_count() == 1) {
    pages_->widen(capacity_for(size_ + bytes));
  } else {
    auto own = std::make_shared<Pages>(capacity_for(size_ + bytes));
    right_to_grow_ = std::make_shared<const char>();
    std::ranges::copy(view(), own->room().begin());
    pages_ = std::move(own);
  }
  return pages_->room().data() + size_;
}

void GrowingBytes::drain(std::size_t unit,
                         const std::function<void(std::span<const std::byte>)>& take) && {
  const std::size_t step = (huge_page_bytes / unit + 1) * unit;
  for (std::size_t taken = 0, freed = 0; taken < size_;) {
    const std::size_t bytes = std::min(step, size_ - taken);
    take(view().subspan(taken, bytes));
    taken += bytes;
    if (pages_.use_count() > 1) continue;
    const std::size_t end = taken - taken % huge_page_bytes;
    ::madvise(pages_->room().data() + freed, end - freed, MADV_DONTNEED);
    freed = end;
  }
  *this = {};
}

}  // namespace relay::detail
