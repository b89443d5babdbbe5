// The processes of a job at one piece of collective work, which is written as straight-line code.
#pragma once

#include <chrono>
#include <cstddef>
#include <string>
#include <thread>
#include <vector>

#include "crew/attendant.hpp"
#include "crew/large_vector.hpp"
#include "relay/byte_conveyor.hpp"
#include "relay/collectives/collectives.hpp"
#include "relay/job.hpp"

namespace relay::crew {

/// The rank that collects results and speaks for the job. After a regroup it may be another
/// process.
inline constexpr Rank lead = 0;

/// Not an error of this process, so not a std::exception.
struct JobFailed {
  Failure failure;
};

class Crew : public Attendant {
 public:
  /// Collective.
  explicit Crew(const Job& job)
      : job_(job), rank_(job.rank()), size_(job.size()), conveyor_(job), collectives_(job) {}

  const Job& job() const { return job_; }
  Rank rank() const { return rank_; }
  int size() const { return size_; }
  bool is_lead() const { return rank_ == lead; }

  /// Carries one epoch after another.
  ByteConveyor& conveyor() { return conveyor_; }
  Collectives& collectives() { return collectives_; }

  /// As attend(), within an epoch, whose conveyor must be the one to tell of a failure: the epoch
  /// may be done for all though the job has failed since.
  virtual void attend_in_epoch() {}

  /// Fails the job, and waits until that is settled, so that the conveyors may be dropped.
  Status abort(const std::string& message, Reason reason) {
    job_.abort(message, reason);
    while (!job_.failure()) std::this_thread::sleep_for(std::chrono::milliseconds{1});
    return Status::failed;
  }

  /// Call it after a step that has freed many small pieces.
  virtual void return_freed_memory_if_limited() const {}

  /// Use it in place of the constructor that takes a size, which would fill the memory unchecked.
  template <typename T>
  std::vector<T> large_vector(std::size_t size) const {
    return make_large_vector<T>(
        size, [this](std::size_t bytes) { admit_memory(bytes); },
        [this](void* memory, std::size_t bytes) { take_memory(memory, bytes); });
  }

 private:
  /// Before memory is mapped, and before it is filled. They may throw.
  virtual void admit_memory(std::size_t /*bytes*/) const {}
  virtual void take_memory(void* /*memory*/, std::size_t /*bytes*/) const {}

  Job job_;
  Rank rank_;
  int size_;
  ByteConveyor conveyor_;
  Collectives collectives_;
};

}  // namespace relay::crew
