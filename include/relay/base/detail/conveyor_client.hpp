// How a container attaches to a conveyor: it gives the conveyor's constructor one of these. The
// conveyor asks it what it needs to know, and keeps it going while the program waits in a plain
// epoch. See src/conveyor/lookout.hpp.
#pragma once

#include <atomic>
#include <chrono>
#include <cstddef>
#include <cstdint>
#include <memory>
#include <optional>
#include <vector>

#include "relay/base/rank.hpp"

namespace relay {
class Station;
}

namespace relay::detail {

/// What could end a wait, which decides when it is a deadlock. See src/job/deadlock_watch.hpp.
enum class CallerKind {
  awaits_the_end,     ///< A call that does not return until the epoch ends.
  awaits_items,       ///< A call that returns once items have moved.
  has_other_threads,  ///< Any of them may make another call meanwhile.
};

/// Whether a container can set more of its arrivals aside.
enum class Room { left, not_within_the_allowance, none };

/// Conveyors whose containers have gone, and which later ones may take over.
class SpareConveyors {
 public:
  virtual ~SpareConveyors() = default;

  virtual void note_phase_done() = 0;
  virtual std::size_t memory_bound_bytes() const = 0;
};

/// What the clients share whose epochs run together, as phases. It outlives them.
struct ConveyorFamily {
  /// Counts each client that is made or destroyed.
  std::uint16_t revision = 0;
  /// The first conveyor makes this.
  std::unique_ptr<SpareConveyors> spares;
};

/// It serves one conveyor, and outlives it.
class ConveyorClient {
 public:
  ConveyorClient(const ConveyorClient&) = delete;
  ConveyorClient& operator=(const ConveyorClient&) = delete;

  /// A handler may still refer to what it was handed, so the conveyor is not tended meanwhile.
  virtual bool is_in_handler() const = 0;
  /// Without one, its conveyor is always new.
  virtual ConveyorFamily* family() { return nullptr; }

 protected:
  /// Of the next epoch.
  struct Terms {
    /// The epoch fails as misuse unless all processes begin it with the same.
    std::uint16_t revision = 0;
    /// A process that waits for a conveyor to connect comes to no epoch. So the others give notice
    /// as they begin, and it fails the job if its own revision is later.
    bool gives_notice = false;
    /// The epoch counts their items too. They must stay open until it is done.
    std::vector<const ConveyorClient*> followers;
    /// Once every item has been pulled, these must add up to 0 over the job, or the epoch fails.
    const std::uint64_t* update_sum = nullptr;
  };

  /// What has happened since the last advance(). The next one reads and clears them.
  struct Notes {
    /// Items that were set aside have been handled, so the caller is not stuck.
    bool has_worked = false;
    /// The caller waits for room in another conveyor, so its stream in this one has not ended.
    bool waits_elsewhere = false;
    /// The caller has sent all, and waits for the epoch's end although the conveyor is still open.
    bool wants_to_close = false;
    std::optional<CallerKind> caller;
  };

  /// For src/job/wait_tracer.hpp.
  struct Obstacles {
    /// The one for whose overflow memory this client's handler waits.
    const ConveyorClient* of_handler = nullptr;
    /// The target of the first item that this client could not send.
    std::optional<Rank> target;
    /// That item needs the consent of the target's handler, and not room in the conveyor.
    bool needs_consent = false;
    /// The handler has added nothing to that overflow memory, and may never.
    bool is_precaution = false;
  };

  ConveyorClient() = default;
  ~ConveyorClient() = default;

  Notes& notes() { return notes_; }
  /// The conveyor has been idle for so long that a loop which advances another may pass it over.
  bool may_skip_turn() const;
  /// Ask in each turn in which handlers wait for this client's items to leave. It turns true once
  /// it is known that they wait for each other, and never for a pause or a cut.
  /// `free_share` is of its cap, if it has one.
  bool is_standstill_a_circle(std::optional<double> free_share);
  void end_standstill() { standstill_.reset(); }

 private:
  friend class relay::Station;

  struct Standstill {
    std::chrono::steady_clock::time_point trace_at;
    /// Null until then.
    std::shared_ptr<std::atomic<bool>> is_circle;
  };

  virtual Terms terms() const { return {}; }
  virtual Obstacles obstacles() const { return {}; }
  /// It has been found on the trail of a circle.
  virtual void lift_precaution() {}
  /// Pulls and sets aside, as far as there is room.
  virtual Room keep_up(std::size_t /*allowance_bytes*/) { return Room::left; }

  Station* station_ = nullptr;
  Notes notes_;
  std::optional<Standstill> standstill_;
};

}  // namespace relay::detail
