// Where a process listens on the network: the address and the ports that the user has chosen.
#pragma once

#include <optional>

#include "os/socket.hpp"
#include "relay/base/options.hpp"

namespace relay::rendezvous {

/// Nothing if the user has named neither an address nor an interface.
std::optional<os::Address> chosen_address(const JobOptions& options);

/// On any free port that the options allow. Throws StartupError if there is none.
os::Socket listen_at(const os::Address& address, const JobOptions& options);

}  // namespace relay::rendezvous
