// What the two kinds of member have in common: one drives conveyors, and one the updates layer.
#pragma once

#include <csignal>

#include "control.hpp"
#include "relay/job.hpp"

namespace audit {

/// The first to hear `done` may be the only one who knows (P6).
inline void race_the_announcement(Order& order) {
  if (order == Order::die_when_done) std::raise(SIGKILL);
  if (order == Order::pause_when_done) std::raise(SIGSTOP);
  order = Order::none;
}

inline void note_failure(const relay::Job& job, const relay::Failure& failure, Record& record) {
  record.note("failed", {{"generation", job.generation()},
                         {"reason", relay::to_string(failure.reason)},
                         {"lost", failure.lost},
                         {"message", failure.message}});
}

/// One process's life in one generation, on the updates layer. Returns whether to regroup.
bool run_phases(const relay::Job& job, Word seed, Control& control, Record& record);

}  // namespace audit
