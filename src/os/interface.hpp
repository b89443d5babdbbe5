// This host's network interfaces, and choosing one by its name or its subnet.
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
/// between, the best first. Throws MisuseError, listing what there is, if nothing matches.
Address choose_interface(const std::string& wanted, std::span<const Interface> available);

}  // namespace relay::os
