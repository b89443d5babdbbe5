// What tells one build of the user's program from another.
#pragma once

#include <map>
#include <string>

#include "bootstrap/loaded_files.hpp"

namespace relay::bootstrap {

/// The build id of this process's executable, or without one a checksum of that file.
std::string own_build();

/// The shared libraries and modules that this process has loaded so far. Those of the system, of an
/// interpreter and of Relay are left out, since hosts rightly differ in them.
LoadedFiles own_loaded_files();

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
