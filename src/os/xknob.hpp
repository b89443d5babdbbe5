// Switches and counters of a trial.
#pragma once
#include <cstdlib>
#include <map>
#include <string>
#define XK(name, def) ([&] { static const char* const v = std::getenv("X_" name); static const long n = v ? std::atol(v) : 0; return v ? static_cast<int>(n) : static_cast<int>(def); }())
inline long x_counts[128];
inline const char* x_names[128];
inline int x_used;
#define XC(name, k) ([&] { static const int i = (x_names[x_used] = name, x_used++); x_counts[i] += static_cast<long>(k); }())
