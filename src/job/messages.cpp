#include "job/messages.hpp"

#include "os/text.hpp"

namespace relay {

os::Address local_address_of(std::uint64_t incarnation) {
  return os::Address::local(concat("relay-", std::hex, incarnation));
}

os::Address address_of(const Member& member, const Member& caller) {
  if (member.node_key == caller.node_key) return local_address_of(member.incarnation);
  const auto address = os::Address::parse(member.ip, member.port);
  if (address) return *address;
  throw Error(concat("rank ", member.launch_rank, " gave \"", member.ip, "\" as its address"));
}

}  // namespace relay
