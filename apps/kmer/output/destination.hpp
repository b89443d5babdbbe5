// Where a file lands that is written to a path, and who may then read it.
#pragma once

#include <filesystem>
#include <string>

#include "system/file.hpp"

namespace kmer {

/// Follows links, so that publishing replaces the file and not a link to it. Throws unless that
/// leads to a regular file or to a free name.
std::filesystem::path destination_of(const std::string& path);

/// Gives `file` the owner, group, mode and access list of the file at `older`. Where that is not
/// allowed, it gets fewer rights. Returns false if there is no such file.
bool inherit_access(const File& file, const std::filesystem::path& older);

}  // namespace kmer
