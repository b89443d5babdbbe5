// The options of a Checkpoints that whoever launches the job may set.
#pragma once

#include "relay/state/checkpoints.hpp"

namespace relay::state {

/// Applies RELAY_COPIES and RELAY_CHECKPOINT_DIR, where the program has left the defaults.
/// Call it once for each Checkpoints: the second gets the subfolder "checkpoints-2", and so on.
/// Returns whether the directory is one of the launcher's.
bool apply_launch_settings(CheckpointOptions& options);

}  // namespace relay::state
