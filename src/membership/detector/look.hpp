// What is done for a peer by the clock: ask the kernel what it has answered, ping it if that is
// due, judge it, and let it rest.
#pragma once

#include "membership/detector/peer_state.hpp"

namespace relay::detector {

/// Brings its status up to date, and sets the time of the next look.
void look_at(PeerState& peer, const wire::Bytes& ping, Time now);

}  // namespace relay::detector
