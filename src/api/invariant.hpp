// The check of Relay's own invariants. It is on in every build.
#pragma once

#include "os/broken_invariant.hpp"
#include "relay/job.hpp"

namespace relay {

/// Aborts the job unless `holds`, and returns `holds`. After false the caller must neither commit
/// nor report `done`, and should wait for the job's failure.
template <typename... Findings>
[[nodiscard]] bool check_invariant(const Job& job, bool holds, const char* invariant,
                                   const Findings&... findings) {
  if (holds) [[likely]]
    return true;
  Job{job}.abort(concat("rank ", job.rank(), " (on ", job.host_of(job.rank()), ") ",
                        broken_invariant(invariant, findings...)));
  return false;
}

}  // namespace relay
