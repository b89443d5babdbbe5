// The refusals that keep one Checkpoints from getting another's commit out of a folder.
// See journal/1030-a-name-for-each-store.md.
#pragma once

#include <filesystem>

#include "job/folder_users.hpp"
#include "state/store.hpp"

namespace relay::state {

/// Throws MisuseError if another Checkpoints of this name and folder exists, and has been restored.
void require_own_name(const FolderUsers& users, const Store& store);

/// Whether it has no name, and another Checkpoints of the job has worked in its folder.
bool follows_another_unnamed(const FolderUsers& users, const Store& store);

void take_folder(FolderUsers& users, const Store& store);

/// Throws MisuseError. It marks a commit there as in doubt, since the same command, run again,
/// might skip the first Checkpoints and take its commit for that of the second.
[[noreturn]] void refuse_second_unnamed(const std::filesystem::path& directory);

/// For a Store without a name. Throws MisuseError if an earlier job had several in its directory.
void require_only_one_unnamed(const Store& store);

/// Call it with the claim. Removes the signs of such a job, which speak of no commit any more.
void forget_several_unnamed(const Store& store);

}  // namespace relay::state
