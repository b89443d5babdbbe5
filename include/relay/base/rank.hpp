// The number by which a process is known in its job.
#pragma once

namespace relay {

/// From 0 to Job::size() - 1.
using Rank = int;

}  // namespace relay
