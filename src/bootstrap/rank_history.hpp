// What a program leaves for the next one under its rank's shell, so that this one knows its
// RankTurn. It is an empty file in a private folder, made as the library is loaded, since a program
// may be killed long before it joins. It goes when the rank gets into a job, or the program exits
// without having asked for one, or else with the next launch after the shell has ended.
#pragma once

#include <string>

#include "bootstrap/rank_turn.hpp"

namespace relay::bootstrap {

/// From now on, this program has missed a job unless note_arrival() follows. Call it before
/// anything that can fail, such as a look at the options.
void note_wish_to_join();

/// Throws StartupError if this program was given up, and would take the seat of a later one.
void refuse_if_overtaken();

/// Empty unless it has wished to join. Nobody without the secret can test a guess against it.
RankTurn own_turn(const std::string& secret);

/// This program has got into a job. One that it is alone in does not put its rank in step.
void note_arrival(bool is_alone);

}  // namespace relay::bootstrap
