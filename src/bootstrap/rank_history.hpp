// What a program leaves for the next one of its rank and step, so that this one knows its RankTurn.
// It is a private file on this host, written as the library is loaded, since a program may be
// killed long before it joins. It goes when the program gets into a job.
#pragma once

#include <string>

#include "bootstrap/rank_turn.hpp"

namespace relay::bootstrap {

/// From now on, this program has missed a job unless note_arrival() follows.
void note_wish_to_join();

/// Empty for a job with a name. Nobody without the secret can test a guess against it.
RankTurn own_turn(const std::string& secret);

/// All the ranks of a job have come, and this program is one of them.
void note_arrival();

}  // namespace relay::bootstrap
