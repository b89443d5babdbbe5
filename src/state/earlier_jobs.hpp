// Whether a job may go on from the commits that earlier jobs have left in its directory. The checks
// only read, and throw MisuseError. See journal/1700-going-on-only-when-told.md.
#pragma once

#include "state/manifest_file.hpp"
#include "state/store.hpp"

namespace relay::state {

/// For a commit that another job has written to that Store's folder. It must not be of another
/// name.
void require_told_to_resume(const Store& store, const WrittenCommit& written);

/// For a Store that an earlier job of this process has restored, and so has its state in memory.
void require_told_to_resume(const Store& store);

/// The directory as a whole must have the phases that Resume::at_least() demands, and some under a
/// name of this job's. Resume::any() must not pass over commits that only lack the name.
void require_demanded_phases(const Store& store);

}  // namespace relay::state
