#include "os/interface.hpp"

#include <arpa/inet.h>
#include <ifaddrs.h>
#include <net/if.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <charconv>
#include <fstream>
#include <memory>

#include "os/descriptor.hpp"
#include "os/text.hpp"

namespace relay::os {
namespace {

/// Counting from the most significant.
bool bit_of(const Address& address, unsigned index) {
  std::array<unsigned char, sizeof(in6_addr)> bytes{};
  ::inet_pton(address.family(), address.ip().c_str(), bytes.data());
  return (bytes[index / 8] & (0x80 >> index % 8)) != 0;
}

bool is_in_subnet(const Address& address, const std::string& subnet) {
  const std::size_t slash = subnet.find('/');
  const auto base = Address::parse(subnet.substr(0, slash), 0);
  const char* const end = subnet.data() + subnet.size();
  unsigned bits = 0;
  const auto [stop, error] = std::from_chars(subnet.data() + slash + 1, end, bits);
  if (!base || error != std::errc{} || stop != end ||
      bits > (base->family() == AF_INET ? 32 : 128)) {
    throw MisuseError(
        concat("RELAY_INTERFACE has \"", subnet, "\", but a subnet looks like 10.1.0.0/16"));
  }
  if (address.family() != base->family()) return false;
  for (unsigned index = 0; index < bits; ++index) {
    if (bit_of(address, index) != bit_of(*base, index)) return false;
  }
  return true;
}

/// Empty unless every part matches.
std::vector<Interface> match_all(const std::string& choice, std::span<const Interface> available) {
  std::vector<Interface> matches;
  std::istringstream parts{choice};
  for (std::string part; std::getline(parts, part, '+');) {
    const bool is_subnet = part.find('/') != std::string::npos;
    const auto match = std::ranges::find_if(available, [&](const Interface& interface) {
      return is_subnet ? is_in_subnet(interface.address, part) : interface.name == part;
    });
    if (match == available.end()) return {};
    matches.push_back(*match);
  }
  return matches;
}

bool is_beside(const Interface& interface, std::span<const int> cores, const std::string& sysfs) {
  std::string domain;
  std::ifstream{concat(sysfs, "/class/net/", interface.name, "/device/numa_node")} >> domain;
  return std::ranges::all_of(cores, [&](int core) {
    return ::access(concat(sysfs, "/devices/system/node/node", domain, "/cpu", core).c_str(),
                    F_OK) == 0;
  });
}

}  // namespace

std::vector<Interface> interfaces() {
  ifaddrs* first = nullptr;
  if (::getifaddrs(&first) != 0) throw_system_error("list the network interfaces");
  const std::unique_ptr<ifaddrs, void (*)(ifaddrs*)> owner{first, ::freeifaddrs};
  std::vector<Interface> found;
  for (const int family : {AF_INET, AF_INET6}) {
    const socklen_t length = family == AF_INET ? sizeof(sockaddr_in) : sizeof(sockaddr_in6);
    for (const ifaddrs* entry = first; entry != nullptr; entry = entry->ifa_next) {
      const bool is_up = (entry->ifa_flags & IFF_UP) != 0;
      if (!is_up || entry->ifa_addr == nullptr || entry->ifa_addr->sa_family != family) continue;
      const Address address{entry->ifa_addr, length};
      if (!is_in_subnet(address, "fe80::/10")) found.push_back({entry->ifa_name, address});
    }
  }
  return found;
}

std::vector<Interface> match_interfaces(const std::string& wanted,
                                        std::span<const Interface> available) {
  std::istringstream choices{wanted};
  for (std::string choice; std::getline(choices, choice, ',');) {
    if (auto matches = match_all(choice, available); !matches.empty()) return matches;
  }
  std::string list;
  for (const Interface& interface : available) {
    list += concat(list.empty() ? "" : ", ", interface.name, " (", interface.address.ip(), ')');
  }
  throw MisuseError(concat("RELAY_INTERFACE is \"", wanted, "\", but ", host_name(),
                           " has no such interface that is up and has an address. It has ",
                           list.empty() ? "none at all" : list));
}

Address deal_interface(std::span<const Interface> matches, int turn, std::span<const int> cores,
                       const std::string& sysfs) {
  if (matches.size() == 1) return matches.front().address;
  std::vector<Interface> near;
  std::ranges::copy_if(matches, std::back_inserter(near),
                       [&](const Interface& match) { return is_beside(match, cores, sysfs); });
  if (!near.empty()) matches = near;
  return matches[turn % matches.size()].address;
}

}  // namespace relay::os
