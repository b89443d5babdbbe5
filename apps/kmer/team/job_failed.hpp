// How an attempt ends early: always with JobFailed, whether a process was lost or met an error.
#pragma once

#include <exception>
#include <functional>
#include <string>
#include <utility>

#include "crew/crew.hpp"
#include "libraries.hpp"
#include "relay/job.hpp"

namespace kmer {

/// Turns an error of this process into the end of the job. It lasts through all attempts: an abort
/// counts for nothing if a loss was settled first, and what the process held may be half changed.
class ErrorGuard {
 public:
  /// Gets the message of an error that need not end the others, and must not return.
  using DropOut = std::function<void(const std::string&)>;

  explicit ErrorGuard(DropOut drop_out) : drop_out_(std::move(drop_out)) {}

  /// If `work` throws an error, stops every process with its message and throws JobFailed. Every
  /// later call does the same with that error, and does not start its work.
  ///
  /// Conveyors and containers must be made outside `work`. Dropping one in the middle of an epoch,
  /// before the abort, would fail the job with a message of its own.
  void run(relay::Job job, const std::function<void()>& work);

  /// A newcomer's error may come from an old or empty disk, so it only drops out. If the error is
  /// the job's, those that were there before will meet it too.
  void note_elders(bool has_elders) { has_elders_ = has_elders; }

 private:
  void stop(relay::Job& job, const std::string& message, bool is_own_lack) const;

  DropOut drop_out_;
  bool has_elders_ = false;
  std::exception_ptr error_;
};

}  // namespace kmer
