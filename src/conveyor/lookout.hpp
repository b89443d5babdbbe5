// Sees to what a waiting process owes the others, across all its conveyors of one generation.
//
// While the program waits in a plain epoch or for a new conveyor, others may wait for it to take
// their updates. So the lookout *tends* the containers' conveyors: their items are passed on, and
// those for this process are set aside. It also posts a wait in which nothing moves, for
// job/deadlock_watch.hpp, which says when more should be set aside than is allowed at first.
// And it mends the links of conveyors that are not being advanced.
#pragma once

#include <algorithm>
#include <cstdint>
#include <optional>

#include "job/generation.hpp"
#include "link/tcp_stream.hpp"
#include "relay/base/detail/conveyor_client.hpp"

namespace relay {

class Lookout {
 public:
  /// How the program waits in a plain epoch, which says how soon to tend.
  enum class Manner {
    held_up,       ///< It has closed, or can't push.
    free_to_push,  ///< It may just be polling.
    has_voted,     ///< Others may know that the epoch is done, and have gone on to a phase.
  };

  explicit Lookout(Generation& generation) : generation_(generation) {
    streams_->processes_on_host = generation.roster.ranks_of(generation.own_entry().agent).count();
  }

  const std::shared_ptr<StreamGroup>& streams() const { return streams_; }

  /// A conveyor is about to connect.
  void note_made(ConveyorId conveyor) { conveyors_made_ = conveyor + 1; }
  void count_containers(int change) { containers_ += change; }

  void note_caller(detail::CallerKind kind) { caller_ = std::max(caller_.value_or(kind), kind); }

  /// For a container that has something to do then, although nothing may move.
  void wake_by(Time time) { wake_at_ = std::min(wake_at_, time); }
  Duration longest_nap(Time now) {
    if (now < wake_at_) return wake_at_ - now;
    wake_at_ = never;
    return {};
  }

  /// Call in each advance() of a plain conveyor. Returns the longest nap that may follow.
  Duration tend_in_epoch(Time now, Manner manner) {
    if (containers_ == 0) return Duration::max();
    return now < next_look_ ? next_look_ - now : look(now, manner);
  }
  /// Call in each advance().
  void note_advance(Time now, Duration max_nap) {
    longest_nap_ = std::max(longest_nap_, max_nap);
    if (generation_.wait_board.wants_survey()) survey(now);
    if (now >= reviewed_at_ + review_interval) review(now, /*is_making=*/false);
  }
  /// Call while a new conveyor waits for its neighbours. Returns when to call again.
  Duration while_connecting(Time now, bool is_containers);

 private:
  static constexpr Duration review_interval = 100ms;

  /// Sums of Engine::activity().
  struct Activity {
    std::uint64_t plain = 0;
    std::uint64_t of_containers = 0;

    bool operator==(const Activity&) const = default;
  };

  Activity activity() const;
  Duration look(Time now, Manner manner);
  void tend(Time now);
  void survey(Time now);
  void review(Time now, bool is_making);

  Generation& generation_;
  std::shared_ptr<StreamGroup> streams_ = std::make_shared<StreamGroup>();
  ConveyorId conveyors_made_ = 0;
  int containers_ = 0;
  Time wake_at_ = never;

  // For tending.
  Activity activity_seen_;
  Time looked_at_{};
  Time next_look_{};
  /// When the program last moved anything, and when anybody last saw to the containers.
  Time moved_at_{};
  Time served_at_{};
  Time tending_moved_at_{};

  // For reviews. The first two cover the time since the last.
  Duration longest_nap_{};
  /// The least certain kind that has called.
  std::optional<detail::CallerKind> caller_;
  Activity activity_reviewed_;
  Time unmoved_since_{};
  Time reviewed_at_{};
  Wait wait_;
  Time still_since_{};
  bool has_posted_ = false;
};

}  // namespace relay
