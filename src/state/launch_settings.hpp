// The options of a Checkpoints that whoever launches the job may set, and which folder it gets.
//
// A new job may skip work that an earlier one has finished, so the order in which a program makes
// its Checkpoints says nothing about whose commit a folder has. Only a name does. The launcher's
// directory itself is for a program's one Checkpoints without a name.
// See journal/1030-a-name-for-each-store.md.
#pragma once

#include <filesystem>
#include <memory>

#include "state/store.hpp"

namespace relay::state {

/// Gives the Store those options, with RELAY_COPIES and RELAY_CHECKPOINT_DIR where the program has
/// left the defaults, and with the absolute path of its own folder as the directory.
/// Throws MisuseError for a second Store without a name in the launcher's directory.
void settle_options(const std::shared_ptr<Store>& store, CheckpointOptions options);

}  // namespace relay::state
