#include "link/ucx/inbox.hpp"

#include <algorithm>

namespace relay::ucx {

bool Inbox::put(std::uint64_t offset, std::span<const std::byte> bytes) {
  if (offset != arrived_ || arrived_ + bytes.size() > announced_ + ring_.size()) return false;
  const std::size_t start = arrived_ % ring_.size();
  const std::size_t before_wrap = std::min(bytes.size(), ring_.size() - start);
  std::copy_n(bytes.data(), before_wrap, ring_.data() + start);
  std::copy_n(bytes.data() + before_wrap, bytes.size() - before_wrap, ring_.data());
  arrived_ += bytes.size();
  return true;
}

std::size_t Inbox::read(std::span<std::byte> room) {
  const std::size_t bytes = std::min<std::uint64_t>(room.size(), arrived_ - read_);
  const std::size_t start = read_ % ring_.size();
  const std::size_t before_wrap = std::min(bytes, ring_.size() - start);
  std::copy_n(ring_.data() + start, before_wrap, room.data());
  std::copy_n(ring_.data(), bytes - before_wrap, room.data() + before_wrap);
  read_ += bytes;
  return bytes;
}

}  // namespace relay::ucx
