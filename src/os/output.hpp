// The one way to a path that the user has named for output. In a folder such as /tmp, another user
// may have put something there first.
#pragma once

#include <sys/stat.h>

#include <filesystem>
#include <string_view>

#include "os/descriptor.hpp"

namespace relay::os {

/// The kernel's own rule for sticky folders, which it may not be set to apply, and can't apply to a
/// link that is read or a file that is replaced. `found` is what lies at `place`.
bool may_be_planted(const struct stat& found, const std::filesystem::path& place);

/// Follows links, even to a free name, and throws Error at one that may be planted. It stops at a
/// link in /proc, such as /dev/stdout leads to, which stands for an open stream and not for a name.
std::filesystem::path follow_output_links(const std::filesystem::path& path);

/// The same for what is written into and not replaced, and so must not be planted either.
std::filesystem::path place_of_output(const std::filesystem::path& path);

/// Opens that place for writing, with more flags of open(). On failure it is empty, and errno set.
Descriptor open_output(const std::filesystem::path& path, int flags);

// These throw Error, and name the path.
void write_text(const Descriptor& file, std::string_view text, const std::filesystem::path& path);
void write_output(const std::filesystem::path& path, std::string_view text);

}  // namespace relay::os
