#include "relay/updates/detail/backlog.hpp"

#include <algorithm>
#include <cstring>
#include <new>
#include <utility>

#include "relay/updates/detail/spool.hpp"

namespace relay::detail {
namespace {

struct Header {
  Rank target;
  std::uint32_t item_bytes;
};

constexpr std::size_t extension_bytes = std::size_t{1} << 20;

}  // namespace

Backlog::Backlog(std::size_t capacity_bytes, bool may_grow)
    : ring_(capacity_bytes), may_grow_(may_grow) {}

Backlog::~Backlog() = default;

std::size_t Backlog::memory_bound_bytes() const {
  return capacity_bytes() +
         (may_grow_ ? 0 : Spool::least_blocks_in_memory * Spool::small_block_bytes);
}

std::size_t Backlog::grown_bytes() const {
  return spool_ ? spool_->used_bytes() : grown_bytes_;
}

Backlog::Push Backlog::push(Rank target, std::span<const std::byte> item) {
  const std::size_t entry_bytes = sizeof(Header) + item.size();
  Ring& newest = extensions_.empty() ? ring_ : extensions_.back();
  while (spool_ || !newest.push(target, item)) {
    if (may_grow_ || spool_ || entry_bytes > capacity_bytes() - used_bytes_) {
      const Push outcome = push_beyond_the_capacity(target, item);
      if (outcome != Push::taken) return outcome;
      break;
    }
    ring_.compact();
  }
  ++size_;
  used_bytes_ += entry_bytes;
  return Push::taken;
}

Backlog::Push Backlog::push_beyond_the_capacity(Rank target, std::span<const std::byte> item) {
  try {
    if (may_grow_) {
      Ring& added =
          extensions_.emplace_back(std::max(extension_bytes, sizeof(Header) + item.size()));
      grown_bytes_ += added.capacity_bytes();
      return added.push(target, item) ? Push::taken : Push::lacks_memory;
    }
    if (!spool_) spool_ = std::make_unique<Spool>(Spool::small_block_bytes);
  } catch (const std::bad_alloc&) {
    return Push::lacks_memory;
  }
  if (!spool_->push(target, item, /*most_memory_bytes=*/0)) return Push::lacks_memory;
  return spool_->lacks_disk() ? Push::lacks_disk : Push::taken;
}

Backlog::Entry Backlog::front() const {
  if (!ring_.empty()) return ring_.front();
  return spool_ ? spool_->front() : extensions_.front().front();
}

void Backlog::pop() {
  --size_;
  used_bytes_ -= sizeof(Header) + front().item.size();
  if (!ring_.empty()) return ring_.pop();
  if (!spool_) {
    extensions_.front().pop();
    if (!extensions_.front().empty()) return;
    grown_bytes_ -= extensions_.front().capacity_bytes();
    return extensions_.pop_front();
  }
  spool_->pop();
  if (spool_->empty()) return spool_.reset();
  try {
    // Now, so that front() never throws.
    spool_->front();
  } catch (...) {
    clear();
    throw;
  }
}

void Backlog::clear() {
  ring_.clear();
  extensions_.clear();
  spool_.reset();
  size_ = used_bytes_ = grown_bytes_ = 0;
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
