// Switches for a trial, from the environment.
#pragma once
#include <cstdlib>
#define TRIAL(name) ([] { static const int value = std::getenv("X_" #name) ? std::atoi(std::getenv("X_" #name)) : 0; return value; }())
