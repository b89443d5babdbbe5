// Cuts items of any size into cells of one size, and puts them together again in bounded memory.
//
// Cells of different senders arrive mixed, so every item on its way needs room of its own. A room
// of the largest size for each sender would be 4 GiB for 4,096 senders of 1 MiB. Instead each
// sender has a small room, and a larger item is sent only once it has been lent one of a few halls.
#pragma once

#include <array>
#include <cstddef>
#include <cstdint>
#include <limits>
#include <memory>
#include <optional>
#include <span>
#include <vector>

#include "relay/base/rank.hpp"

namespace relay {

using Cell = std::array<std::byte, 32>;

using Hall = std::uint16_t;
inline constexpr Hall no_hall = std::numeric_limits<Hall>::max();

/// Hands out one item's cells. The first starts with the item's size and its hall.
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
  bool has_halls() const { return hall_count_ > 0; }
  std::size_t memory_bytes() const;

  /// The hall that lend_hall() takes next, if any is free. It comes back when its item is whole.
  std::optional<Hall> free_hall() const;
  void lend_hall() { free_halls_.pop_back(); }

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

  std::size_t hall_bytes_;
  std::size_t room_bytes_;
  std::size_t hall_count_;
  std::vector<Progress> by_sender_;
  std::unique_ptr<std::byte[]> rooms_;
  std::unique_ptr<std::byte[]> halls_;
  std::vector<Hall> free_halls_;
};

}  // namespace relay
