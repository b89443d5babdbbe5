// Throwaway switches and counters.
#pragma once
#include <cstdlib>
#include <string>
namespace trial {
struct Knob { const char* name; int fallback; };
alignas(64) inline int values[64];
alignas(64) inline unsigned counts[32];
/// Switch N is X_KN in the environment.
inline void load() {
  for (int i = 0; i < 64; ++i) {
    const char* text = std::getenv(("X_K" + std::to_string(i)).c_str());
    values[i] = text ? std::atoi(text) : -1;
  }
}
inline const bool loaded = (load(), true);
}  // namespace trial
#define KNOB(number, name, fallback) (trial::values[number] < 0 ? int(fallback) : trial::values[number])
#define COUNT(number, name) (trial::counts[number])
