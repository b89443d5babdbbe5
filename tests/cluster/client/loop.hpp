// Small parts that the scenarios' loops are made of.
#pragma once

#include <chrono>
#include <random>
#include <stdexcept>

#include "relay/conveyor_base.hpp"

namespace cluster {

/// Advances, and returns false once the epoch is done. Throws if it failed.
inline bool still_working(relay::ConveyorBase& conveyor, bool no_more_pushes) {
  const relay::Status status = conveyor.advance(no_more_pushes);
  if (status == relay::Status::failed) {
    throw std::runtime_error("the epoch failed: " + conveyor.failure().value().message);
  }
  return status == relay::Status::working;
}

class Timer {
 public:
  explicit Timer(std::chrono::milliseconds length) : end_(Clock::now() + length) {}

  bool has_run_out() const { return Clock::now() >= end_; }

 private:
  using Clock = std::chrono::steady_clock;

  Clock::time_point end_;
};

/// Random targets, the same on every run. A share of them is the hot rank.
class Targets {
 public:
  static constexpr relay::Rank hot_rank = 0;

  explicit Targets(const relay::Job& job, double hot_share = 0)
      : random_(job.rank() + 1), is_hot_(hot_share), any_rank_(0, job.size() - 1) {
    pop();
  }

  relay::Rank front() const { return front_; }
  void pop() { front_ = is_hot_(random_) ? hot_rank : any_rank_(random_); }

 private:
  std::mt19937_64 random_;
  std::bernoulli_distribution is_hot_;
  std::uniform_int_distribution<relay::Rank> any_rank_;
  relay::Rank front_ = 0;
};

/// Room for a few dozen 16-byte items a link, so that all buffers fill at once.
inline const relay::ConveyorOptions tiny_buffers{
    .buffers = {.ring_bytes = 1024, .block_bytes = 256, .frame_bytes = 256, .socket_bytes = 8192}};

}  // namespace cluster
