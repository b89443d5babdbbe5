// Carries items of any size up to a bound, each as a run of cells. ByteMailbox and the elastic
// conveyors of the C interface are both built on it.
#pragma once

#include <cstddef>
#include <optional>
#include <span>

#include "relay/conveyor.hpp"
#include "relay/updates/detail/chute.hpp"
#include "updates/assembly.hpp"
#include "updates/hall_desk.hpp"

namespace relay {

class SizedConveyor {
 public:
  using Bytes = std::span<const std::byte>;

  SizedConveyor(const Job& job, std::size_t max_item_bytes, const ConveyorOptions& options,
                std::size_t assembly_bytes);
  SizedConveyor(const SizedConveyor&) = delete;
  SizedConveyor& operator=(const SizedConveyor&) = delete;

  void begin(Ending ending);
  /// The item must not be larger than max_item_bytes().
  detail::Offer offer(Rank target, Bytes item);
  Status advance(bool no_more_pushes);
  /// Answers those who ask for room for a large item. Call it as often as advance().
  void serve();

  /// The bytes are unaligned, and valid until the next call.
  std::optional<Arrival<Bytes>> pull();
  /// Puts back the last cell of the item that pull() has just returned, so that the epoch can't
  /// end. Follow it with pull_again() in place of pull(), until that returns true.
  void unpull() { cells_.unpull(); }
  bool pull_again() { return cells_.pull().has_value(); }

  std::size_t max_item_bytes() const { return max_item_bytes_; }
  std::size_t room_bytes() const { return assembly_.room_bytes(); }
  /// Counts cells and not items. The memory bound covers everything here.
  Statistics statistics() const;
  ConveyorBase& cells() { return cells_; }
  const Job& job() const { return cells_.job(); }

 private:
  std::size_t max_item_bytes_;
  Assembly assembly_;
  Conveyor<Cell> cells_;
  std::optional<HallDesk> desk_;

  // The item that is being sent.
  Cutter cutter_;
  Hall hall_ = no_hall;
};

inline detail::Offer SizedConveyor::offer(Rank target, Bytes item) {
  using detail::Offer;
  if (item.size() > room_bytes() && hall_ == no_hall) {
    hall_ = desk_->borrow_from(target, item.size()).value_or(no_hall);
    if (hall_ == no_hall) return Offer::started;
  }
  while (cells_.push(target, cutter_.front(item, hall_))) {
    if (!cutter_.pop(item.size())) continue;
    hall_ = no_hall;
    return Offer::taken;
  }
  return cutter_.is_at_start() && hall_ == no_hall ? Offer::refused : Offer::started;
}

inline std::optional<Arrival<SizedConveyor::Bytes>> SizedConveyor::pull() {
  while (const auto cell = cells_.pull()) {
    if (const auto item = assembly_.add(cell->from, cell->item)) return {{*item, cell->from}};
  }
  return std::nullopt;
}

}  // namespace relay
