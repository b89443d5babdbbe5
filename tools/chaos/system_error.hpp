// How relay-chaos reports a system call that failed.
#pragma once

#include <cerrno>
#include <string>
#include <system_error>

namespace chaos {

/// Throws std::system_error from errno, saying what could not be done.
[[noreturn]] inline void throw_system_error(const std::string& action) {
  throw std::system_error{errno, std::generic_category(), "could not " + action};
}

}  // namespace chaos
