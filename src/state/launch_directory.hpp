// The launcher's directories go to a program's Checkpoints in the order of making. A job that goes
// on skips committed phases, and so any Checkpoints that they made. Each directory therefore has an
// empty file whose name says after how many phases of other Checkpoints its own was made.
#pragma once

#include <cstdint>

#include "state/directory.hpp"

namespace relay::state {

/// The sum over this process's Checkpoints that exist.
std::uint64_t phases_of_all_checkpoints();
/// Call it with 0 when the Checkpoints is destroyed.
void count_phases(Store& store, std::uint64_t phases);

/// Throws Error if the directory has the commit of a Checkpoints that was made at another point.
void require_made_after(const Directory& directory, std::uint64_t phases);
/// It does nothing if the directory has a commit.
void note_made_after(const Directory& directory, std::uint64_t phases);

}  // namespace relay::state
