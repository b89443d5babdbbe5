// Cuts items of any size into cells of one size, and puts them together again in bounded memory.
//
// Cells of different senders arrive mixed, so every item on its way needs room of its own. A room
// of the largest size for each sender would be 4 GiB for 4,096 senders of 1 MiB. Instead each
// sender has a small room, and a larger item is sent only once it has been lent a hall of its size.
#pragma once

#include <algorithm>
#include <array>
#include <cstddef>
#include <cstdint>
#include <cstring>
#include <limits>
#include <memory>
#include <optional>
#include <span>
#include <vector>

#include "relay/base/rank.hpp"

namespace relay {

using Cell = std::array<std::byte, 32>;

/// Hall memory is lent in runs of equal units. This is the first unit of a run.
using Hall = std::uint16_t;
inline constexpr Hall no_hall = std::numeric_limits<Hall>::max();

/// An item's first cell starts with its size and its hall.
inline constexpr std::size_t cell_header_bytes = sizeof(std::uint32_t) + sizeof(Hall);
inline constexpr std::size_t first_payload_bytes = sizeof(Cell) - cell_header_bytes;

constexpr std::size_t cells_for(std::size_t item_bytes) {
  return (cell_header_bytes + item_bytes + sizeof(Cell) - 1) / sizeof(Cell);
}

/// For at most a cell's bytes. Two copies of a fixed size cost less than a call.
[[gnu::always_inline]] inline void copy_few(std::span<const std::byte> piece, std::byte* place) {
  const std::size_t size = piece.size();
  const auto copy_ends = [&](std::size_t bytes) {
    std::memcpy(place, piece.data(), bytes);
    std::memcpy(place + size - bytes, piece.data() + size - bytes, bytes);
  };
  if (size >= 16) return copy_ends(16);
  if (size >= 8) return copy_ends(8);
  if (size >= 4) return copy_ends(4);
  if (size >= 2) return copy_ends(2);
  if (size == 1) copy_ends(1);
}

// These write in place what a Cutter would hand out for an item without a hall.

[[gnu::always_inline]] inline void write_first_cell(std::byte* cell,
                                                    std::span<const std::byte> item) {
  const auto size = static_cast<std::uint32_t>(item.size());
  std::memset(cell, 0, sizeof(Cell));
  std::memcpy(cell, &size, sizeof size);
  std::memcpy(cell + sizeof size, &no_hall, sizeof no_hall);
  copy_few(item.first(std::min(item.size(), first_payload_bytes)), cell + cell_header_bytes);
}

[[gnu::always_inline]] inline void write_later_cell(std::byte* cell,
                                                    std::span<const std::byte> rest) {
  std::memset(cell, 0, sizeof(Cell));
  copy_few(rest.first(std::min(rest.size(), sizeof(Cell))), cell);
}

/// Hands out one item's cells.
class Cutter {
 public:
  bool is_at_start() const { return is_at_start_; }
  Cell front(std::span<const std::byte> item, Hall hall) const;
  /// Returns whether that was the last cell. The cutter is then ready for another item.
  bool pop(std::size_t item_bytes);

 private:
  bool is_at_start_ = true;
  std::size_t offset_ = 0;
};

class Assembly {
 public:
  /// Rooms take `budget_bytes` if that fits the largest item in each, and otherwise half of it.
  Assembly(int senders, std::size_t max_item_bytes, std::size_t budget_bytes);

  std::size_t room_bytes() const { return room_bytes_; }
  bool has_halls() const { return !is_lent_.empty(); }
  std::size_t memory_bytes() const;

  /// A free hall for an item of this size, if there is one now. There is once all have come back.
  std::optional<Hall> find_hall(std::size_t item_bytes) const;
  /// It comes back when its item is whole.
  void lend_hall(Hall hall, std::size_t item_bytes) { mark(hall, item_bytes, true); }

  bool is_between_items(Rank sender) const {
    return by_sender_[sender].filled_bytes == by_sender_[sender].item_bytes;
  }
  /// Returns the item if this cell completes one. It is valid until the next call.
  std::optional<std::span<const std::byte>> add(Rank sender, const Cell& cell);

 private:
  /// What has come of one sender's current item.
  struct Progress {
    std::uint32_t item_bytes = 0;
    std::uint32_t filled_bytes = 0;
    Hall hall = no_hall;
  };

  Progress read_header(Rank sender, const Cell& cell) const;
  std::byte* place_of(Rank sender, Hall hall) const;
  std::size_t units_for(std::size_t item_bytes) const;
  void mark(Hall hall, std::size_t item_bytes, bool is_lent);

  std::size_t max_item_bytes_;
  std::size_t room_bytes_;
  std::size_t unit_bytes_;
  /// By unit. Empty if every item fits a room.
  std::vector<std::uint8_t> is_lent_;
  std::vector<Progress> by_sender_;
  std::unique_ptr<std::byte[]> rooms_;
  std::unique_ptr<std::byte[]> halls_;
};

}  // namespace relay
