// The launcher's directories go to a program's Checkpoints in the order of making. A job that goes
// on skips committed phases, and so any Checkpoints that they made. Each directory therefore has an
// empty file whose name says after how many phases of other Checkpoints its own was made.
#pragma once

#include <cstdint>
#include <string>

#include "state/directory.hpp"

namespace relay::state {

/// The sum of the phases of this process's Checkpoints that exist, and whether a retry may have
/// made one for a second time.
std::string point_in_program();
/// Call it when that Store is restored again.
void note_retry(const Store& store);
/// Call it with 0 when the Checkpoints is destroyed.
void count_phases(Store& store, std::uint64_t phases);

/// Throws Error if the directory has the commit of a Checkpoints that was made at another point.
/// The last that the earlier job made may be, if it was not confined to one phase of another.
void require_made_after(const Directory& directory, const std::string& point,
                        const std::filesystem::path& next);
/// It does nothing if the directory has a commit.
void note_made_after(const Directory& directory, const std::string& point);
/// Call it in a commit, which shows that the Store has outlived any phase of another since its
/// making.
void note_if_outliving(const Directory& directory, const Store& store);

}  // namespace relay::state
