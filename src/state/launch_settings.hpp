// The options of a Checkpoints that whoever launches the job may set, and which folder it gets.
//
// A new job may skip work that an earlier one has finished, so the order in which a program makes
// its Checkpoints says nothing about whose commit a folder has. Only a name does. The directory
// itself is for a program's one Checkpoints without a name.
// See journal/1700-going-on-only-when-told.md.
#pragma once

#include <memory>
#include <string>
#include <string_view>

#include "state/store.hpp"

namespace relay::state {

/// Gives the Store those options, with RELAY_COPIES, RELAY_CHECKPOINT_DIR and RELAY_RESUME where
/// the program has left the defaults, and with the absolute path of its own folder as the
/// directory. Throws MisuseError for options that make no sense.
void settle_options(const std::shared_ptr<Store>& store, CheckpointOptions options);

/// In such a one, earlier releases kept the commits of a program's second or later Checkpoints.
bool is_subfolder_of_unnamed(std::string_view name);

/// Whether any Checkpoints of this process has been given that option.
bool has_any_subfolder();

/// No two names have one folder. One that is too long for that goes by its checksum.
std::string folder_of_named(std::string_view name);

}  // namespace relay::state
