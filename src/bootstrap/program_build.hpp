// What tells one build of the user's program, or of one of its libraries, from another.
#pragma once

#include <cstdint>
#include <filesystem>
#include <string>
#include <string_view>
#include <vector>

namespace relay::bootstrap {

/// The build id of this process's executable, or without one a checksum of that file.
std::string own_build();
/// For an interpreter, whose own executable is not the program: own_build() returns this instead.
void set_own_script(std::string digest);

struct Library {
  /// As the loader has it, so it may be relative, or a bare name.
  std::string path;
  std::filesystem::path whole_path;
  std::uint64_t digest = 0;
  /// It has a name to be linked by, or lies in a folder of LD_LIBRARY_PATH.
  bool is_searched_for = false;
};

/// Those that are loaded now, but for the system's, an interpreter's and Relay's, since hosts
/// rightly differ in them. The digests are of what was loaded, whatever is at the paths by now.
/// Returns none if nothing has been loaded since the call that set `loads_seen`, which begins as 0.
std::vector<Library> own_libraries_if_changed(std::uint64_t& loads_seen);

/// Only a whole path can show that.
bool is_the_systems(const std::filesystem::path& path);
std::uint64_t digest_of_bytes(std::string_view bytes);
/// Of its build id if it is a library with one, and otherwise of its bytes. Zero if it can't be
/// read.
std::uint64_t digest_of_file(const std::string& path);

}  // namespace relay::bootstrap
