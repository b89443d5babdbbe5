// Switches for experiments.
#pragma once

#include <cstdlib>
#include <string>

namespace relay {

inline int knob(const char* name, int otherwise) {
  const char* const text = std::getenv((std::string{"RELAY_X_"} + name).c_str());
  return text != nullptr ? std::atoi(text) : otherwise;
}

}  // namespace relay
