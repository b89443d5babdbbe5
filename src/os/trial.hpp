// Switches for trials.
#pragma once
#include <cstdlib>
#define TRIAL(name, otherwise) \
  ([&]() -> long { static const char* const text = std::getenv("T_" #name); static const long value = text ? std::atol(text) : 0; return text ? value : static_cast<long>(otherwise); }())
