#pragma once
#include <cstdlib>
#define KNOB(n,d) ([]{static const long v=getenv(n)?atol(getenv(n)):(d);return v;}())
