// Asks the parent in the endgame's tree whether an epoch is done, when a vote has waited long. A
// `done` that a connection has lost is sent again only if its sender calls Relay again, which it
// need never do. But its ledger knows. Its agent reads that, also while the process is paused. If
// the link has had trouble, the question comes sooner, and goes to the parent's control thread too.
#pragma once

#include <optional>
#include <vector>

#include "job/question.hpp"

namespace relay {

class DoneQuery {
 public:
  DoneQuery(Switchboard& switchboard, Generation& generation, std::vector<FromProcess>& for_agent,
            ConveyorId conveyor, Rank parent)
      : switchboard_(switchboard),
        generation_(generation),
        for_agent_(for_agent),
        conveyor_(conveyor),
        parent_(parent) {}

  void note_trouble() { has_had_trouble_ = true; }
  void step(Time now);
  void hear(const QueueState& state);

 private:
  Switchboard& switchboard_;
  Generation& generation_;
  std::vector<FromProcess>& for_agent_;
  ConveyorId conveyor_;
  Rank parent_;

  /// The one that this process has voted for, and when that was first seen.
  Epoch epoch_ = 0;
  Time since_{};
  Time asked_at_{};
  /// It stays from one epoch to the next, so that a paused parent gets only one.
  std::optional<Question> question_;
  bool awaits_queue_state_ = false;
  bool has_had_trouble_ = false;
};

}  // namespace relay
