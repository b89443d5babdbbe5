// Switches for one trial.
#pragma once
#include <cstdlib>
#define KNOB(name, usual)                                                     \
  ([] {                                                                       \
    static const long value =                                                 \
        std::getenv("X_" #name) ? std::atol(std::getenv("X_" #name)) : usual; \
    return value;                                                             \
  }())
