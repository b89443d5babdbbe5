// What the user has chosen for a process or an agent: where it listens, and its timeouts.
#pragma once

#include <optional>

#include "os/socket.hpp"
#include "relay/base/options.hpp"
#include "relay/base/rank.hpp"
#include "roster/timeouts.hpp"

namespace relay::bootstrap {

/// Where to listen for all who call this host by that name.
os::Address wildcard_for(const std::string& own_name);

/// Nothing if the user has named neither an address nor an interface. Several interfaces are dealt
/// out by launch rank, and an agent, which has none, takes the first.
std::optional<os::Address> chosen_address(const JobOptions& options,
                                          std::optional<Rank> launch_rank = std::nullopt);
/// Where rank 0 listens: the chosen address, or else all.
os::Address address_for_invitations(const JobOptions& options);

/// On any free port that the options allow. Throws StartupError if there is none.
os::Socket listen_at(const os::Address& address, const JobOptions& options);
/// For a listener that the job can do without. Nothing unless the range also has that many ports.
std::optional<os::Socket> listen_if_room(const os::Address& address, int other_ports);

/// From the options, or else the environment.
Timeouts timeouts_from(const JobOptions& options);

}  // namespace relay::bootstrap
