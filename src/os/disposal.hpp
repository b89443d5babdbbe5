// Closing a local socket in which a stranger may have left descriptors. Whoever closes it closes
// those too, and one that is a socket with SO_LINGER blocks for as long as its maker likes.
#pragma once

#include "os/descriptor.hpp"

namespace relay::os {

/// Never waits for the stranger.
void dispose_of(Descriptor socket) noexcept;

}  // namespace relay::os
