// How a process that leaves gives the commits it holds to those that stay.
//
// It regroups with them, and the new generation begins with a hand-over, in which every member
// takes part before its program goes on. The leavers then go, so that generation fails like any
// other that has lost a member. See journal/96-leaving-with-a-commit.md.
#pragma once

#include <functional>

#include "job/custody.hpp"
#include "relay/job.hpp"

namespace relay::state {

/// Call it first in a generation that begins with a hand-over. If that fails, so has the job.
/// Returns whether it was done.
bool take_part_in_hand_over(const Job& job, Custody& custody);

/// Returns once this process may leave, which is at once if it holds nothing that others would
/// miss. `regroup` must return the next generation, having asked for a hand-over in it.
/// One that has not finished regroups even if a directory has its commits, since only that shows
/// whether the job goes on. Throws Error if nobody can take a commit that the program may still
/// need.
void hand_over(const Job& job, Custody& custody, bool has_finished,
               const std::function<Job()>& regroup);

}  // namespace relay::state
