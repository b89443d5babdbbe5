// Tells a circle of stopped handlers from a pause, by following a wait from queue to queue.
//
// Each queue waits for at most one other, so the trail either closes or ends. A process answers
// only from inside a call of Relay. So the trail ends at one that is paused, computing or out of
// reach, and at a link on which nothing has arrived. Nobody else is asked, unless it ends at a
// program that runs and takes nothing: that one may wait for anybody, which takes a PresenceCheck.
// If a handler on a closed trail waits only as a precaution, the next walk lets it through instead.
// See journal/bugs/249-pause-fills-overflow-memory.md.
#pragma once

#include <list>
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
    std::set<QueueId> trail;
    QueueId queue;
    std::optional<Inquiry> inquiry;
    std::optional<DeadEnd> dead_end;
    std::optional<std::uint64_t> presence_ticket;
    /// How often all must still be found to have run, while the dead end stays the same.
    int checks_left = 0;
    bool have_all_run = false;
    /// In this walk.
    bool has_met_precaution = false;
    bool lifts_precautions = false;
  };

  /// These return whether the trail has closed.
  bool walk(Trace& trace, Time now);
  bool move_on(Trace& trace, const QueueId& queue, Time now);
  bool end_walk(Trace& trace, const QueueWait& last, Time now);
  Duration longest_interval() const;

  Switchboard& switchboard_;
  Generation& generation_;
  PresenceCheck& presence_;
  const Doorbell& doorbell_;
  std::list<Trace> traces_;
  /// When a walk of this process's own last came back to a queue.
  Time closed_at_{};
};

}  // namespace relay
