// What a relay_job handle points to.
#pragma once

#include <list>

#include "relay/job.hpp"

struct relay_job {
  relay::Job job;
  /// Owns what each relay_failure points to. None is dropped, since convey.h asks for them too,
  /// unknown to a caller that still holds one.
  std::list<relay::Failure> failures;
};
