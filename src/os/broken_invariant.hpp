// How a job says that one of Relay's own checks has failed.
#pragma once

#include <string>

#include "os/text.hpp"

namespace relay {

/// `invariant` is a short sentence that should hold, and `findings` say what was seen instead.
template <typename... Findings>
std::string broken_invariant(const char* invariant, const Findings&... findings) {
  return concat("failed the check \"", invariant, "\": ", findings...,
                ". That is a bug in Relay, or damaged memory. Earlier commits are untouched");
}

}  // namespace relay
