// Keeps to the limits on memory during a call of Relay's that takes much, such as a commit.
#pragma once

#include <functional>

#include "system/memory.hpp"

namespace kmer {

/// A thread makes the guard's check while `call` runs. Once memory is short, it has the system
/// refuse this process any large allocation, which ends the call. This then throws what the check
/// threw.
void run_with_memory_brake(const MemoryGuard& guard, const std::function<void()>& call);

}  // namespace kmer
