// Where a process asks others for a hall, and lends out its own, first come first served.
//
// It can't deadlock. A process asks for one hall at a time and holds none meanwhile; a hall is lent
// only for an item that is ready to go; and asking has a conveyor of its own that is always pulled.
#pragma once

#include <cstddef>
#include <cstdint>
#include <optional>
#include <queue>

#include "relay/updates/detail/attached_conveyor.hpp"
#include "updates/assembly.hpp"

namespace relay {

class HallDesk final : private detail::ConveyorClient {
 public:
  /// `container` is the client of the conveyor that carries the items, if that has one.
  HallDesk(const Job& job, ConveyorOptions options, Assembly& assembly, ConveyorClient* container);

  void begin() { notes_.begin(); }
  /// Close only once nobody in the job can have an item left to send.
  Status advance(bool closes) { return notes_.advance(closes); }
  /// Takes requests and grants, and lends what is free.
  void serve();

  /// Call again, for the same item, until it returns the hall.
  std::optional<Hall> borrow_from(Rank target, std::size_t item_bytes);

  std::size_t memory_bytes() const;
  std::uint64_t epochs_done() const { return notes_.statistics().epochs_done; }

 private:
  struct Note {
    std::uint32_t item_bytes;
    /// The hall that is lent, or no_hall to ask for one.
    std::uint32_t hall;
  };

  bool is_in_handler() const override { return container_->is_in_handler(); }
  detail::ConveyorFamily* family() override { return container_->family(); }
  Terms terms() const override { return {.revision = container_->family()->revision}; }

  ConveyorClient* container_;
  detail::AttachedConveyor<Note> notes_;
  Assembly& assembly_;
  /// Holds each rank at most once.
  std::queue<Arrival<Note>> waiting_;
  bool has_asked_ = false;
  std::optional<Hall> granted_;
};

}  // namespace relay
