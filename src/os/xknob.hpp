#pragma once
#include <cstdlib>
#define XK(name, def) ([&] { static const char* const v = std::getenv("X_" name); static const long n = v ? std::atol(v) : 0; return v ? n : static_cast<long>(def); }())
#include <cstdio>
#include <unistd.h>
#define XC(name, k) ([&] { static struct C { long n = 0; ~C() { if (std::getenv("X_COUNT")) std::fprintf(stderr, "XC %s %ld\n", name, n); } } c; c.n += (k); }())
