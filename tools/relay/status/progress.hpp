// How far a job has got, by the readings of all its processes or of some. No I/O.
#pragma once

#include <cstddef>
#include <cstdint>
#include <span>
#include <string>

#include "stats/reading.hpp"
#include "status/digest.hpp"

namespace relay::tool {

/// The field `progress` of docs/observing.md, which is null without a State. Processes that gave no
/// reading are taken to be as far as the others. The readings may hold any values.
Json sum_up_progress(std::span<const insight::Reading* const> readings);

/// Such as "phase 2, 40% of 512 slices, about 35 s left".
std::string describe_phase(const Json& progress);
/// Such as "2 phases and 64 slices, 12 s ago".
std::string describe_last_commit(const Json& progress);

}  // namespace relay::tool
