// Finds out whether every process has called Relay since this one began to ask. If so, a wait that
// has lasted all that time is not due to a pause. See
// journal/bugs/249-pause-fills-overflow-memory.md.
//
// Rank 0 asks all the others, in rounds that serve any number of askers. A round waits for as long
// as any process is paused, computing or out of reach, or has a link that is cut.
#pragma once

#include <cstdint>
#include <list>
#include <memory>
#include <optional>

#include "job/link_broker.hpp"
#include "job/observer.hpp"
#include "job/question.hpp"

namespace relay {

class PresenceCheck {
 public:
  PresenceCheck(Switchboard& switchboard, Generation& generation, const Attendance& attendance,
                Observer& observer, const LinkBroker& links)
      : switchboard_(switchboard),
        generation_(generation),
        attendance_(attendance),
        observer_(observer),
        links_(links) {}

  /// Starts a check, in place of any that is under way, and returns its ticket.
  std::uint64_t ask(Time now);
  bool is_confirmed(std::uint64_t ticket) const { return ticket <= confirmed_ticket_; }

  PresenceReport answer(const AskPresence& ask, Time now);
  void step(Time now);

 private:
  Inquiry inquire_of(Rank rank, Time now) const;
  std::optional<PresenceReport> pursue(Inquiry& inquiry, std::uint64_t rounds_wanted, Time now);
  void await_rounds(Time now);
  void continue_round(Time now);

  Switchboard& switchboard_;
  Generation& generation_;
  const Attendance& attendance_;
  Observer& observer_;
  const LinkBroker& links_;

  // For this process's own check.
  std::uint64_t ticket_ = 0;
  std::uint64_t confirmed_ticket_ = 0;
  std::optional<Inquiry> of_rank_0_;
  /// Zero until rank 0 has said how many it has done.
  std::uint64_t rounds_awaited_ = 0;

  // In rank 0.
  std::uint64_t rounds_wanted_ = 0;
  std::uint64_t rounds_done_ = 0;
  Time round_began_{};
  Rank next_rank_ = 0;
  std::list<Inquiry> inquiries_;
};

}  // namespace relay
