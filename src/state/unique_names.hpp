// A job with several Checkpoints must name them all, and use each name and each folder once. So no
// stage can get the commit of another. See journal/1700-going-on-only-when-told.md.
#pragma once

#include "job/custody.hpp"
#include "state/store.hpp"

namespace relay::state {

/// Notes that the job uses that Store, for good. Throws MisuseError if that breaks the rule.
void take_name(Custody& custody, const Store& store);

}  // namespace relay::state
