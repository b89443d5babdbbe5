// The one job behind all conveyors. A program written for bale neither joins it nor leaves it.
#pragma once

#include "relay.h"

namespace relay::convey {

/// Joins at the first call. Prints why and returns null if that fails.
relay_job* shared_job();

/// Returns once relay_job_failure() has the failure, as it does after any epoch that failed.
void abort_and_wait(const char* message);
/// The same for a process that was refused memory. If the others can go on, only it is lost.
void report_lack_and_wait();

/// Prints the message and ends this process with exit code 1.
[[noreturn]] void give_up(const char* call, const char* message);

}  // namespace relay::convey
