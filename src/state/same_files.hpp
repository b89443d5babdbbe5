// A job's processes must have loaded the same libraries and modules. A commit compares them if any
// has loaded more, and so does the first step of a catch-up.
#pragma once

#include "job/custody.hpp"
#include "state/exchange.hpp"

namespace relay::state {

/// Every member calls it, between epochs. A newcomer with another version of a file is lost, and
/// told why. Any other difference is misuse. Throws EpochFailed.
void require_same_files(Exchange& exchange);

/// The same, and a newcomer also looks at those that it has yet to load.
void require_the_jobs_files(Exchange& exchange, Custody& custody);

}  // namespace relay::state
