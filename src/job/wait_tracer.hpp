// Tells a circle of stopped handlers from a pause, by following a wait from queue to queue.
//
// Each queue waits for at most one other, so the trail either closes or ends. A process answers
// only from inside a call of Relay. So the trail ends at one that is paused, computing or out of
// reach, and at a link on which nothing has arrived. Nobody else is asked, unless it ends at a
// program that runs and takes nothing: that one may wait for anybody, which takes a PresenceCheck.
// A circle counts only for the conveyors whose overflow memory is in it. Others merely lead there.
// If a handler on a closed trail waits only as a precaution, the next walk may let it through.
// See journal/bugs/249-pause-fills-overflow-memory.md.
#pragma once

#include <list>
#include <map>
#include <optional>
#include <set>
#include <utility>

#include "job/presence_check.hpp"
#include "job/question.hpp"
#include "link/doorbell.hpp"

namespace relay {

class WaitTracer {
 public:
  WaitTracer(Switchboard& switchboard, Generation& generation, PresenceCheck& presence,
             const Doorbell& doorbell)
      : switchboard_(switchboard),
        generation_(generation),
        presence_(presence),
        doorbell_(doorbell) {}

  QueueReport answer(const AskQueue& ask, Time now);
  void step(Time now);

 private:
  /// A queue that waits for its program, and the items that this has taken.
  using DeadEnd = std::pair<QueueId, std::uint64_t>;

  /// One standstill. Its trail is walked again and again, until it closes or items leave.
  struct Trace {
    WaitBoard::Standstill standstill;
    Time began;
    /// Of this walk, or between two of the next.
    Time walk_start = began;
    /// Its steps count from 1.
    std::map<QueueId, std::size_t> trail;
    /// The last step that passed overflow memory of the standstill's conveyor, in any process.
    std::size_t last_at_origin = 0;
    /// In a row, into one of other conveyors.
    int walks_into_a_circle = 0;
    QueueId queue;
    std::optional<Inquiry> inquiry;
    std::optional<DeadEnd> dead_end;
    std::optional<std::uint64_t> presence_ticket;
    /// How often all must still be found to have run, while the dead end stays the same.
    int checks_left = 0;
    bool have_all_run = false;
    /// In this walk.
    std::set<std::uint64_t> precautions;
    bool lifts_precautions = false;

    /// A precaution may be needed, so it is lifted only to spare a cap. If the handlers form no
    /// circle, a sole one is needless, but of several nothing shows which. So those come last.
    bool should_lift() const {
      if (!standstill.free_share || precautions.empty()) return false;
      return precautions.size() == 1 || *standstill.free_share < 1.0 / 32;
    }
  };

  QueueReport follow(const QueueSurvey& survey, const AskQueue& ask, bool has_opened_circle);
  void move_on(Trace& trace, const QueueId& queue, Time now);
  /// These return whether the standstill will not end by itself.
  bool walk(Trace& trace, Time now);
  bool close_trail(Trace& trace, const QueueId& repeated, Time now);
  bool end_at_others_circle(Trace& trace, Time now);
  bool end_walk(Trace& trace, const QueueWait& last, Time now);
  Duration longest_interval() const;

  Switchboard& switchboard_;
  Generation& generation_;
  PresenceCheck& presence_;
  const Doorbell& doorbell_;
  std::list<Trace> traces_;
  /// When a walk of this process's own last found a circle through that conveyor.
  std::map<ConveyorId, Time> closed_at_;
};

}  // namespace relay
