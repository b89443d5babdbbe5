// How an error in one process reaches them all, and which failures a job may go on from.
#pragma once

#include "relay/base/outcome.hpp"
#include "relay/job.hpp"

namespace relay::state {

/// Call it in a catch block.
Failure describe_exception();

/// Call it only once the generation has been failed.
Failure await_failure(const Job& job);

/// Returns once the job's failure() is set, as it is after an epoch that failed. False means that
/// a failure came first after which the job may well go on.
bool abort_for(Job job, const Failure& error);

constexpr bool is_cured_by_regroup(Reason reason) {
  return reason == Reason::lost || reason == Reason::regrouping || reason == Reason::broken_link;
}

/// Call it in a handler, in a process that was refused memory for what leavers hold. The first
/// refusal costs a regroup. One that comes although the process takes nothing is its end.
void decline_share(const Job& job);

/// Inside a catch block. It fails the generation so that nobody is lost, and waits for that.
void give_way(const Job& job, const char* how);

}  // namespace relay::state
