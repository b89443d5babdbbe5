// Carries items of any size up to a bound, each as a run of cells. ByteMailbox and the elastic
// conveyors of the C interface are both built on it.
#pragma once

#include <algorithm>
#include <array>
#include <cstddef>
#include <cstring>
#include <optional>
#include <span>
#include <utility>

#include "relay/updates/detail/attached_conveyor.hpp"
#include "relay/updates/detail/chute.hpp"
#include "updates/assembly.hpp"
#include "updates/hall_desk.hpp"

namespace relay {

class SizedConveyor {
 public:
  using Bytes = std::span<const std::byte>;

  SizedConveyor(const Job& job, std::size_t max_item_bytes, const ConveyorOptions& options,
                std::size_t assembly_bytes, detail::ConveyorClient* client = nullptr);
  SizedConveyor(const SizedConveyor&) = delete;
  SizedConveyor& operator=(const SizedConveyor&) = delete;

  void begin(Ending ending);
  /// The item must not be larger than max_item_bytes().
  detail::Offer offer(Rank target, Bytes item);
  bool awaits_hall() const { return awaits_hall_; }
  /// Takes an item of one cell, if that needs no call. No other item may be half sent.
  bool push_small(Rank target, Bytes item);
  /// The same for one of a few cells.
  bool push_short(Rank target, Bytes item);
  Status advance(bool no_more_pushes);
  /// Answers those who ask for room for a large item. Call it as often as advance().
  void serve();

  /// The bytes are unaligned, and valid until the next call.
  std::optional<Arrival<Bytes>> pull();
  /// Calls take(item, from) until that returns false. An item of one cell is lent where it lies.
  void pull_each(auto take);
  /// Puts back the last cell of the item that pull() has just returned, so that the epoch can't
  /// end. Follow it with pull_again() in place of pull(), until that returns true.
  void unpull() { cells_.unpull(); }
  bool pull_again() { return cells_.pull().has_value(); }

  std::size_t max_item_bytes() const { return max_item_bytes_; }
  std::size_t room_bytes() const { return assembly_.room_bytes(); }
  /// Counts cells and not items. The memory bound covers everything here.
  Statistics statistics() const;
  const Job& job() const { return cells_.job(); }
  auto enter() { return cells_.enter(); }

 private:
  /// The cells of a short item, one after the other.
  using ShortRun = std::array<std::byte, 16 * sizeof(Cell)>;

  /// Reads the item that starts with `record`, which was pulled last, if its cells lie together.
  bool pull_short(const std::byte* record, std::size_t item_bytes, ShortRun& run);

  std::size_t max_item_bytes_;
  /// Items up to this size take one cell, and never a hall.
  std::size_t small_bytes_ = std::min(max_item_bytes_, first_payload_bytes);
  Assembly assembly_;
  std::size_t short_bytes_ = std::min(assembly_.room_bytes(), sizeof(ShortRun) - cell_header_bytes);
  detail::AttachedConveyor<Cell> cells_;
  std::optional<HallDesk> desk_;

  // The item that is being sent.
  Cutter cutter_;
  Hall hall_ = no_hall;
  bool awaits_hall_ = false;

  bool has_filled_hall_ = false;
};

inline detail::Offer SizedConveyor::offer(Rank target, Bytes item) {
  using detail::Offer;
  if (item.size() > room_bytes() && hall_ == no_hall) {
    hall_ = desk_->borrow_from(target, item.size()).value_or(no_hall);
    awaits_hall_ = hall_ == no_hall;
    if (awaits_hall_) return Offer::started;
  }
  while (cells_.push(target, cutter_.front(item, hall_))) {
    if (!cutter_.pop(item.size())) continue;
    has_filled_hall_ |= std::exchange(hall_, no_hall) != no_hall;
    return Offer::taken;
  }
  return cutter_.is_at_start() && hall_ == no_hall ? Offer::refused : Offer::started;
}

[[gnu::always_inline]] inline bool SizedConveyor::push_small(Rank target, Bytes item) {
  const detail::PushState& push = cells_.push_state();
  if (item.size() > small_bytes_ || static_cast<unsigned>(target) >= push.targets) return false;
  const detail::Turn turn = push.turns[target];
  detail::WriteWindow& window = push.windows[turn.link];
  std::byte* const record = window.next;
  if (record >= window.end) return false;
  window.next = record + push.record_bytes;
  // In place: a copy of a cell that was just written in pieces would stall the processor.
  __builtin_prefetch(record + detail::write_ahead_bytes, /*for writing*/ 1);
  write_first_cell(record, item);
  std::memcpy(record + sizeof(Cell), &turn.tag, sizeof turn.tag);
  return true;
}

inline bool SizedConveyor::push_short(Rank target, Bytes item) {
  const detail::PushState& push = cells_.push_state();
  if (item.size() <= first_payload_bytes || item.size() > short_bytes_ ||
      static_cast<unsigned>(target) >= push.targets) {
    return false;
  }
  const detail::Turn turn = push.turns[target];
  detail::WriteWindow& window = push.windows[turn.link];
  const std::size_t step = push.record_bytes;
  const std::size_t cells = cells_for(item.size());
  if (window.end - window.next <= static_cast<std::ptrdiff_t>((cells - 1) * step)) return false;

  std::byte* record = std::exchange(window.next, window.next + cells * step);
  write_first_cell(record, item);
  for (item = item.subspan(first_payload_bytes);;
       item = item.subspan(std::min(item.size(), sizeof(Cell)))) {
    __builtin_prefetch(record + detail::write_ahead_bytes, /*for writing*/ 1);
    std::memcpy(record + sizeof(Cell), &turn.tag, sizeof turn.tag);
    if (item.empty()) return true;
    record += step;
    write_later_cell(record, item);
  }
}

inline bool SizedConveyor::pull_short(const std::byte* record, std::size_t item_bytes,
                                      ShortRun& run) {
  detail::PullState& pull = cells_.pull_state();
  const std::size_t cells = cells_for(item_bytes);
  if (static_cast<std::size_t>(pull.end - record) < cells * pull.record_bytes) return false;
  const Rank from = cells_.sender_of(record, sizeof(Cell));
  for (std::size_t cell = 0; cell < cells; ++cell, record += pull.record_bytes) {
    if (cells_.sender_of(record, sizeof(Cell)) != from) return false;
    __builtin_prefetch(record + detail::read_ahead_bytes);
    std::memcpy(&run[cell * sizeof(Cell)], record, sizeof(Cell));
  }
  pull.next = record;
  return true;
}

void SizedConveyor::pull_each(auto take) {
  ShortRun run;
  while (const std::byte* const record = cells_.pull_record()) {
    const Rank from = cells_.sender_of(record, sizeof(Cell));
    std::uint32_t size = 0;
    std::memcpy(&size, record, sizeof size);
    if (size <= small_bytes_ && assembly_.is_between_items(from)) {
      if (!take(Bytes{record + cell_header_bytes, size}, from)) return;
      continue;
    }
    if (size <= short_bytes_ && assembly_.is_between_items(from) && pull_short(record, size, run)) {
      if (!take(Bytes{&run[cell_header_bytes], size}, from)) return;
      continue;
    }
    Cell cell;
    std::memcpy(cell.data(), record, sizeof cell);
    const auto item = assembly_.add(from, cell);
    if (item && !take(*item, from)) return;
  }
}

inline std::optional<Arrival<SizedConveyor::Bytes>> SizedConveyor::pull() {
  while (const auto cell = cells_.pull()) {
    if (const auto item = assembly_.add(cell->from, cell->item)) return {{*item, cell->from}};
  }
  return std::nullopt;
}

}  // namespace relay
