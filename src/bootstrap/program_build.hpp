// What tells one build of the user's program from another.
#pragma once

#include <string>

namespace relay::bootstrap {

/// The build id of this process's executable, or without one a checksum of that file. It says
/// nothing of the libraries that the program loads.
std::string own_build();

/// For an interpreter, whose own executable is not the program. own_build() returns this instead.
void set_own_build(std::string digest_of_the_script);

}  // namespace relay::bootstrap
