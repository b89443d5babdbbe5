// Carries a `failed` outcome from whichever step of a phase met it up to the code that reports it
// or recovers from it.
#pragma once

#include <chrono>
#include <stdexcept>
#include <utility>

#include "relay/collectives/collectives.hpp"
#include "relay/conveyor_base.hpp"

namespace bench {

struct JobFailed : std::runtime_error {
  explicit JobFailed(relay::Failure cause)
      : std::runtime_error(cause.message), failure(std::move(cause)) {}

  relay::Failure failure;
  std::chrono::system_clock::time_point learned_at = std::chrono::system_clock::now();
};

/// Advances, and returns false once the epoch is done. Throws JobFailed if it failed.
inline bool still_working(relay::ConveyorBase& conveyor, bool no_more_pushes) {
  const relay::Status status = conveyor.advance(no_more_pushes);
  if (status == relay::Status::failed) throw JobFailed(conveyor.failure().value());
  return status == relay::Status::working;
}

/// The result of a collective. Throws JobFailed if there is none.
template <typename Value>
Value result_of(const relay::Collectives& all, std::optional<Value> result) {
  if (!result) throw JobFailed(all.failure().value());
  return std::move(*result);
}

}  // namespace bench
