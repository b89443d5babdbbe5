#include "job/messages.hpp"

#include "os/text.hpp"

namespace relay {

os::Address local_address_of(std::uint64_t incarnation) {
  return os::Address::local(concat("relay-", std::hex, incarnation));
}

os::Address address_at(const std::string& ip, std::uint16_t port) {
  const auto address = os::Address::parse(ip, port);
  // No connection can be made to the broadcast address.
  return address ? *address : *os::Address::parse("255.255.255.255", port);
}

os::Address address_of(const Member& member, const Member& caller) {
  if (member.node_key == caller.node_key) return local_address_of(member.incarnation);
  return address_at(member.ip, member.port);
}

}  // namespace relay
