// Finds out whether every process has called Relay since this one began to ask. If so, a wait that
// has lasted all that time is not due to a pause. See
// journal/bugs/249-pause-fills-overflow-memory.md.
//
// Rank 0 asks all the others, in rounds that serve any number of askers. A round waits for as long
// as any process is paused, computing or out of reach.
#pragma once

#include <cstdint>
#include <list>
#include <memory>
#include <optional>

#include "job/link_broker.hpp"

namespace relay {

class PresenceCheck {
 public:
  PresenceCheck(Switchboard& switchboard, Generation& generation, const Attendance& attendance)
      : switchboard_(switchboard), generation_(generation), attendance_(attendance) {}

  PresenceReport answer(const AskPresence& ask, Time now);
  void step(Time now);

 private:
  /// A question that is put to one process again and again, more and more seldom.
  struct Inquiry {
    Rank rank = 0;
    Time began;
    Time dialled{};
    std::unique_ptr<Channel> channel;
  };

  std::optional<PresenceReport> pursue(Inquiry& inquiry, std::uint64_t rounds_wanted, Time now);
  void ask_for_program(Time now);
  void continue_round(Time now);

  Switchboard& switchboard_;
  Generation& generation_;
  const Attendance& attendance_;

  // For this process's own program.
  std::uint64_t ticket_ = 0;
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
