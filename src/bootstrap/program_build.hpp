// What tells one build of the user's program from another.
#pragma once

#include <cstdint>
#include <filesystem>
#include <map>
#include <set>
#include <string>

#include "bootstrap/loaded_files.hpp"

namespace relay::bootstrap {

/// The build id of this process's executable, or without one a checksum of that file.
std::string own_build();

/// The shared libraries and modules that this process has loaded so far. Those of the system, of an
/// interpreter and of Relay are left out, since hosts rightly differ in them.
LoadedFiles own_loaded_files();

bool is_the_systems(const std::filesystem::path& path);
/// Of its build id if it is a library with one, and otherwise of its bytes.
std::uint64_t digest_of_file(const std::string& path);
/// Their digests as they were loaded, by path. The same are left out as above.
std::map<std::string, std::uint64_t> own_libraries_except(const std::set<std::string>& paths);

/// For an interpreter, whose own executable is not the program.
struct Script {
  /// own_build() returns this instead.
  std::string digest;
  /// By path: the name of the module that was loaded from there, or none if it is the interpreter's
  /// or Relay's own.
  std::map<std::string, std::string> modules;
};

void set_own_script(Script script);

}  // namespace relay::bootstrap
