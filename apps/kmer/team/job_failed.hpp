// How an attempt ends early: always with JobFailed, whether a process was lost or met an error.
#pragma once

#include <functional>

#include "relay/job.hpp"

namespace kmer {

/// Not an error of this process, so not a std::exception.
struct JobFailed {
  relay::Failure failure;
};

/// If `work` throws an error, stops every process with its message and throws JobFailed.
///
/// Conveyors and containers must be made outside `work`. Dropping one in the middle of an epoch,
/// before the abort, would fail the job with a message of its own.
void abort_job_on_error(relay::Job job, const std::function<void()>& work);

}  // namespace kmer
