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

}  // namespace relay::state
