#include "relay/updates/detail/backlog.hpp"

#include <algorithm>
#include <cstring>
#include <utility>

namespace relay::detail {

Backlog::Backlog(std::size_t capacity_bytes)
    : capacity_bytes_(capacity_bytes),
      memory_(std::make_unique_for_overwrite<std::byte[]>(capacity_bytes)) {}

bool Backlog::push(Rank target, std::span<const std::byte> item) {
  const std::size_t entry_bytes = sizeof(Header) + item.size();
  const bool wraps = wrapped_back_ > 0 || back_ + entry_bytes > capacity_bytes_;
  if (wraps && wrapped_back_ + entry_bytes > front_) return false;

  std::size_t& end = wraps ? wrapped_back_ : back_;
  const Header header{target, static_cast<std::uint32_t>(item.size())};
  std::memcpy(memory_.get() + end, &header, sizeof header);
  std::ranges::copy(item, memory_.get() + end + sizeof header);
  end += entry_bytes;
  ++size_;
  used_bytes_ += entry_bytes;
  return true;
}

Backlog::Entry Backlog::front() const {
  Header header;
  std::memcpy(&header, memory_.get() + front_, sizeof header);
  return {header.target, {memory_.get() + front_ + sizeof header, header.item_bytes}};
}

void Backlog::pop() {
  const std::size_t entry_bytes = sizeof(Header) + front().item.size();
  front_ += entry_bytes;
  --size_;
  used_bytes_ -= entry_bytes;
  if (front_ == back_) {
    front_ = 0;
    back_ = std::exchange(wrapped_back_, 0);
  }
}

}  // namespace relay::detail
