// Switches for designs on trial.
#pragma once

#include <cstdlib>

#define RELAY_TRIAL(name, otherwise)                        \
  ([] {                                                     \
    static const char* const text = getenv("RELAY_X_" name); \
    static const int value = text ? atoi(text) : otherwise; \
    return value;                                           \
  }())
