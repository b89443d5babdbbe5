// What a phase has to work with. A round is one phase, of one epoch or of several at once.
#pragma once

#include <array>
#include <memory>

#include "../../client/epoch.hpp"
#include "../../client/phases.hpp"
#include "diary.hpp"

namespace audit::soak {

constexpr std::size_t max_item_bytes = 1024;

/// One process's means in one generation, and the round that it has reached.
struct Round {
  relay::Job& job;
  Diary& diary;
  std::array<relay::ByteConveyor, 2> conveyors;
  std::unique_ptr<Containers> containers = nullptr;  ///< Made by the first phase that needs them.
  Word number = 0;
  Word key = 0;  ///< The same in every process. All that they must agree on is drawn from it.

  /// A lane tells apart the epochs of one round.
  Ledger open_ledger(Word lane) const {
    return diary.open_ledger({Word(job.size()), Word(job.generation()), number, lane, 0, 0, 0, 0});
  }
};

/// Runs the phase that the round's key draws. See phases.cpp.
void run_drawn_phase(Round& round);

/// In the first rounds of a job, acts as a faulty library would. Returns whether it ran a phase.
bool run_planted_phase(Round& round);

}  // namespace audit::soak
