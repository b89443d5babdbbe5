// How an attempt ends early: always with JobFailed, whether a process was lost or met an error.
#pragma once

#include <exception>
#include <functional>
#include <string>
#include <utility>

#include "relay/job.hpp"

namespace kmer {

/// Not an error of this process, so not a std::exception.
struct JobFailed {
  relay::Failure failure;
};

/// Turns an error of this process into the end of the job. It lasts through all attempts: an abort
/// counts for nothing if a loss was settled first, and what the process held may be half changed.
class ErrorGuard {
 public:
  /// If `work` throws an error, stops every process with its message and throws JobFailed. Every
  /// later call does the same with that error, and does not start its work.
  ///
  /// Conveyors and containers must be made outside `work`. Dropping one in the middle of an epoch,
  /// before the abort, would fail the job with a message of its own.
  void run(relay::Job job, const std::function<void()>& work);

  /// While it is set, it gets the message of an error in place of the job, and must not return.
  void set_way_out(std::function<void(const std::string&)> way_out) {
    way_out_ = std::move(way_out);
  }

 private:
  void abort(relay::Job& job, const std::string& message) const;

  std::function<void(const std::string&)> way_out_;
  std::exception_ptr error_;
};

}  // namespace kmer
