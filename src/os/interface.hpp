// This host's network interfaces, and choosing among them by name or subnet.
#pragma once

#include <span>
#include <string>
#include <vector>

#include "os/address.hpp"

namespace relay::os {

struct Interface {
  std::string name;
  Address address;
};

/// One entry for each address of each interface that is up, IPv4 first. IPv6's link-local
/// addresses are left out: they mean nothing to a host that is told only the number.
std::vector<Interface> interfaces();

/// `wanted` is a name such as ib0, a subnet such as 10.1.0.0/16, or several of them with commas
/// between, the best first. An alternative such as ib0+ib1 matches if all its parts do, and gives
/// them all. Throws MisuseError, listing what there is, if nothing matches.
std::vector<Interface> match_interfaces(const std::string& wanted,
                                        std::span<const Interface> available);

/// The one that a process on those cores takes at that turn. Where its NUMA domain has any of them,
/// it takes one of those. `sysfs` says which are where.
Address deal_interface(std::span<const Interface> matches, int turn, std::span<const int> cores,
                       const std::string& sysfs = "/sys");

}  // namespace relay::os
