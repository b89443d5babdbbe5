#include "relay/updates/detail/backlog.hpp"

#include <algorithm>
#include <cstring>
#include <new>
#include <utility>

namespace relay::detail {
namespace {

struct Header {
  Rank target;
  std::uint32_t item_bytes;
};

constexpr std::size_t extension_bytes = std::size_t{1} << 20;

}  // namespace

bool Backlog::push(Rank target, std::span<const std::byte> item) {
  const std::size_t entry_bytes = sizeof(Header) + item.size();
  while (!newest().push(target, item)) {
    if (!make_room(entry_bytes)) return false;
  }
  ++size_;
  used_bytes_ += entry_bytes;
  return true;
}

void Backlog::pop() {
  --size_;
  used_bytes_ -= sizeof(Header) + front().item.size();
  if (!ring_.empty()) return ring_.pop();
  extensions_.front().pop();
  if (!extensions_.front().empty()) return;
  grown_bytes_ -= extensions_.front().capacity_bytes();
  extensions_.pop_front();
}

bool Backlog::make_room(std::size_t entry_bytes) {
  if (!may_grow_) {
    if (entry_bytes > capacity_bytes() - used_bytes_) return false;
    ring_.compact();
    return true;
  }
  try {
    grown_bytes_ +=
        extensions_.emplace_back(std::max(extension_bytes, entry_bytes)).capacity_bytes();
  } catch (const std::bad_alloc&) {
    return false;
  }
  return true;
}

Backlog::Ring::Ring(std::size_t capacity_bytes)
    : capacity_bytes_(capacity_bytes),
      memory_(std::make_unique_for_overwrite<std::byte[]>(capacity_bytes)) {}

bool Backlog::Ring::push(Rank target, std::span<const std::byte> item) {
  const std::size_t entry_bytes = sizeof(Header) + item.size();
  const bool wraps = wrapped_back_ > 0 || back_ + entry_bytes > capacity_bytes_;
  if (wraps && wrapped_back_ + entry_bytes > front_) return false;

  std::size_t& end = wraps ? wrapped_back_ : back_;
  const Header header{target, static_cast<std::uint32_t>(item.size())};
  std::memcpy(memory_.get() + end, &header, sizeof header);
  std::ranges::copy(item, memory_.get() + end + sizeof header);
  end += entry_bytes;
  return true;
}

Backlog::Entry Backlog::Ring::front() const {
  Header header;
  std::memcpy(&header, memory_.get() + front_, sizeof header);
  return {header.target, {memory_.get() + front_ + sizeof header, header.item_bytes}};
}

void Backlog::Ring::pop() {
  front_ += sizeof(Header) + front().item.size();
  if (front_ == back_) {
    front_ = 0;
    back_ = std::exchange(wrapped_back_, 0);
  }
}

void Backlog::Ring::compact() {
  std::rotate(memory_.get(), memory_.get() + front_, memory_.get() + back_);
  back_ = back_ - std::exchange(front_, 0) + std::exchange(wrapped_back_, 0);
}

}  // namespace relay::detail
