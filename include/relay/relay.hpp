// All of Relay's C++ interface.
#pragma once

#include "relay/byte_conveyor.hpp"
#include "relay/collectives/collectives.hpp"
#include "relay/conveyor.hpp"
#include "relay/job.hpp"
#include "relay/state/state.hpp"
#include "relay/updates/array.hpp"
#include "relay/updates/byte_mailbox.hpp"
#include "relay/updates/combiner.hpp"
#include "relay/updates/disjoint_sets.hpp"
#include "relay/updates/fields.hpp"
#include "relay/updates/gather.hpp"
#include "relay/updates/hash_map.hpp"
#include "relay/updates/hash_set.hpp"
#include "relay/updates/mailbox.hpp"
#include "relay/updates/thread_handle.hpp"
#include "relay/updates/updates.hpp"
