// A conveyor that checks P1, P2 and P3 as it is used, and throws at the first breach.
//
// Items are numbered within their pair. Every process counts its pushes and pulls on a board, so
// whoever gets `done` can see whether every item of every pair has really been pulled.
#pragma once

#include <cstdint>
#include <limits>
#include <optional>

#include "board.hpp"
#include "loop.hpp"
#include "relay/conveyor.hpp"

namespace cluster {

struct Note {
  std::uint16_t sender;
  std::uint16_t target;
  std::uint32_t epoch;
  std::uint32_t number;
  std::uint32_t payload;  ///< For the scenario's own use.
};

class AuditedConveyor {
 public:
  static constexpr std::uint64_t no_limit = std::numeric_limits<std::uint64_t>::max();

  explicit AuditedConveyor(const relay::Job& job, const relay::ConveyorOptions& options = {});

  void begin(relay::Ending ending = relay::Ending::when_closed);
  [[nodiscard]] bool push(relay::Rank target, std::uint32_t payload = 0);
  std::optional<Note> pull();
  /// Takes the note that was pulled last.
  void unpull(const Note& note);
  /// Advances, and returns false once the epoch is done.
  [[nodiscard]] bool working(bool no_more_pushes);

  /// These go on until they are refused or reach the limit, and return how many they moved.
  std::uint64_t push_some(Targets& targets, std::uint64_t limit);
  std::uint64_t pull_some(std::uint64_t limit = no_limit);

  /// Pushes this many more items, closes, and pulls until the epoch is done.
  void finish_epoch(Targets& targets, std::uint64_t items);

  /// Pushes to every target, with nobody pulling, until nobody has had room for a while.
  void fill_every_buffer(Milestone& full);

  /// In this epoch, by all processes.
  std::uint64_t pushed_by_all() const;
  std::uint64_t pulled_by_all() const;
  std::uint64_t pushed_to(relay::Rank target) const;

  relay::Statistics statistics() const { return conveyor_.statistics(); }

 private:
  enum Side : std::uint8_t { pushes, pulls };

  /// One process's counts in this epoch, by the rank at the other end.
  std::span<Counter> counts(Side side, relay::Rank process) const;
  std::uint64_t total(Side side) const;
  void check_all_pulled() const;

  relay::Rank rank_;
  int size_;
  Board board_;
  relay::Conveyor<Note> conveyor_;
  std::uint32_t epoch_ = 0;
};

}  // namespace cluster
