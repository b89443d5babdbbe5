#include "relay/updates/detail/key_log.hpp"

#include <cstring>
#include <new>
#include <utility>

namespace relay::detail {
namespace {

std::byte* block_of(std::byte* inside) {
  return inside - reinterpret_cast<std::uintptr_t>(inside) % KeyLog::block_bytes;
}

std::byte* next_of(const std::byte* block) {
  std::byte* next = nullptr;
  std::memcpy(&next, block, sizeof next);
  return next;
}

void link(std::byte* block, const std::byte* next) {
  std::memcpy(block, &next, sizeof next);
}

}  // namespace

KeyLog::KeyLog(std::size_t key_bytes)
    : header_bytes_(block_bytes - (block_bytes - sizeof(std::byte*)) / key_bytes * key_bytes) {}

/// Counts with the bits reversed. A segment of a small table has all lanes with the same low bits,
/// and this gives them their turns together.
std::size_t KeyLog::lane_after(std::size_t lane, std::size_t count) {
  for (std::size_t bit = count / 2; bit > 0; bit /= 2) {
    lane ^= bit;
    if ((lane & bit) != 0) break;
  }
  return lane;
}

bool KeyLog::extend(std::size_t lane, std::size_t most_bytes) {
  if (free_block_ == nullptr && (pool_bytes() + huge_page_bytes > most_bytes || !add_page())) {
    return false;
  }
  std::byte* const block = std::exchange(free_block_, next_of(free_block_));
  link(block, nullptr);
  Chain& chain = chains_[lane];
  if (chain.blocks++ == 0) {
    chain.first_key = block + header_bytes_;
  } else {
    link(ends_[lane] - block_bytes, block);
  }
  ends_[lane] = block + header_bytes_;
  ++used_blocks_;
  return true;
}

bool KeyLog::add_page() {
  try {
    std::unique_ptr<std::byte, Unmap> page{
        static_cast<std::byte*>(map_huge_pages(huge_page_bytes))};
    pages_.push_back(std::move(page));
  } catch (const std::bad_alloc&) {
    return false;
  }
  for (std::size_t offset = huge_page_bytes; offset > 0; offset -= block_bytes) {
    std::byte* const block = pages_.back().get() + offset - block_bytes;
    link(block, std::exchange(free_block_, block));
  }
  return true;
}

std::size_t KeyLog::next_turn() {
  while (!has_keys_in(upcoming_lane_)) upcoming_lane_ = lane_after(upcoming_lane_);
  return std::exchange(upcoming_lane_, lane_after(upcoming_lane_));
}

std::span<const std::byte> KeyLog::front(std::size_t lane) const {
  const Chain& chain = chains_[lane];
  return {chain.first_key,
          chain.blocks <= 1 ? ends_[lane] : block_of(chain.first_key) + block_bytes};
}

const std::byte* KeyLog::second_block(std::size_t lane) const {
  return next_of(block_of(chains_[lane].first_key));
}

KeyLog::Blocks KeyLog::blocks_of(std::size_t lane, std::size_t most) const {
  const Chain& chain = chains_[lane];
  Blocks blocks{front(lane)};
  for (std::byte* block = next_of(block_of(chain.first_key));
       block != nullptr && blocks.size() < most; block = next_of(block)) {
    const bool is_last = blocks.size() + 1 == chain.blocks;
    blocks.emplace_back(block + header_bytes_, is_last ? ends_[lane] : block + block_bytes);
  }
  return blocks;
}

void KeyLog::pop(std::size_t lane, std::size_t bytes) {
  popped_bytes_ += bytes;
  Chain& chain = chains_[lane];
  if (bytes < front(lane).size()) {
    chain.first_key += bytes;
    return;
  }
  std::byte* const block = block_of(chain.first_key);
  if (--chain.blocks == 0) {
    chain.first_key = ends_[lane] = nullptr;
  } else {
    chain.first_key = next_of(block) + header_bytes_;
  }
  link(block, std::exchange(free_block_, block));
  --used_blocks_;
}

}  // namespace relay::detail
