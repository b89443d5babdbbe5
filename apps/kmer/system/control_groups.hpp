// Where the limits on this process are written. Batch systems set them on a group some way above
// the process's own.
#pragma once

#include <filesystem>
#include <optional>
#include <string_view>
#include <vector>

namespace kmer {

/// The folders of this process's group and of all above it: for that controller of version 1, or
/// for version 2 if it is empty. They need not exist.
std::vector<std::filesystem::path> control_groups(std::string_view controller);

/// How many cores' worth of time the groups allow, rounded up.
std::optional<int> cpu_quota();

}  // namespace kmer
