// What a relay_job handle points to.
#pragma once

#include <optional>

#include "relay/job.hpp"

struct relay_job {
  relay::Job job;
  /// Owns what the last relay_failure points to.
  std::optional<relay::Failure> failure;
};
