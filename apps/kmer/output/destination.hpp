// Where a file lands that is written to a path, and who may then read it.
#pragma once

#include <filesystem>
#include <string>

#include "libraries.hpp"
#include "reads/file.hpp"

namespace kmer {

/// Follows links, so that publishing replaces the file and not a link to it. Throws unless that
/// leads to a regular file or to a free name.
std::filesystem::path destination_of(const std::string& path);

/// Whether it is another user's file, which this process may neither remove nor replace.
bool is_kept_by_sticky_folder(const std::filesystem::path& place);

/// Throws if a rename onto `place` is bound to be refused. `name` is for messages.
void require_renamable_onto(const std::filesystem::path& place, const std::string& name);

/// For a file that is to replace `older`, until it can inherit_access().
mode_t first_mode_for(const std::filesystem::path& older);

/// Gives `file` the owner, group, mode and access list of the file at `older`. Where that is not
/// allowed, it gets fewer rights. A file that another user may have planted only takes rights away.
/// Returns false if there is no such file.
bool inherit_access(const File& file, const std::filesystem::path& older);

}  // namespace kmer
