#include "link/spill.hpp"

#include <algorithm>

#include "link/footprint.hpp"

namespace relay {

Spill::Spill(std::size_t window_bytes)
    : ring_bytes_(window_bytes + spill_margin_bytes),
      memory_(std::make_unique_for_overwrite<std::byte[]>(spill_bytes(window_bytes))) {}

std::span<std::byte> Spill::room() {
  const std::size_t in_one_piece = ring_bytes_ + spill_margin_bytes - end();
  return {memory_.get() + end(), std::min(ring_bytes_ - held_bytes_, in_one_piece)};
}

void Spill::add(std::size_t bytes) {
  if (const std::size_t new_end = end() + bytes; new_end > ring_bytes_) {
    std::copy_n(memory_.get() + ring_bytes_, new_end - ring_bytes_, memory_.get());
  }
  held_bytes_ += bytes;
}

std::size_t Spill::take(std::span<std::byte> destination) {
  const std::size_t bytes = std::min(destination.size(), held_bytes_);
  const std::size_t before_wrap = std::min(bytes, ring_bytes_ - start_);
  std::copy_n(memory_.get() + start_, before_wrap, destination.data());
  std::copy_n(memory_.get(), bytes - before_wrap, destination.data() + before_wrap);
  held_bytes_ -= bytes;
  start_ = is_empty() ? 0 : (start_ + bytes) % ring_bytes_;
  return bytes;
}

}  // namespace relay
