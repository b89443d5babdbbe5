// The clock that times phases and items. All processes of one host read the same.
#pragma once

#include <chrono>

namespace bench {

using Clock = std::chrono::steady_clock;
using Seconds = std::chrono::duration<double>;

}  // namespace bench
