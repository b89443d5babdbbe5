// The first step of a catch-up: newcomers must have the files that the job has loaded so far.
#pragma once

#include "job/custody.hpp"
#include "state/exchange.hpp"

namespace relay::state {

/// Every member calls it. A newcomer with another version of one of them is lost, and told why.
/// Throws EpochFailed.
void require_same_files(Exchange& exchange, Custody& custody);

}  // namespace relay::state
