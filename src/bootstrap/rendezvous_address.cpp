#include "bootstrap/rendezvous_address.hpp"

#include <algorithm>
#include <charconv>

#include "bootstrap/listening.hpp"
#include "channel/handshake.hpp"
#include "os/text.hpp"

namespace relay::bootstrap {
namespace {

bool is_own(const os::Address& address) {
  try {
    return address.is_local() || os::Socket::listen(address.with_port(0)).has_value();
  } catch (const Error&) {
    return false;
  }
}

}  // namespace

RendezvousAddress RendezvousAddress::parse(const std::string& text) {
  RendezvousAddress address;
  address.text_ = text;
  const std::size_t colon = text.rfind(':');
  const char* const end = text.data() + text.size();
  const bool has_port = colon != std::string::npos && colon > 0 &&
                        std::from_chars(text.data() + colon + 1, end, address.port_).ptr == end;
  if (!has_port || address.port_ == 0) {
    throw MisuseError(
        concat("the rendezvous is \"", text, "\", but must be HOST:PORT, such as alpha:7000"));
  }
  address.host_ = text.substr(0, colon);
  if (address.host_.starts_with('[') && address.host_.ends_with(']')) {
    address.host_ = address.host_.substr(1, address.host_.size() - 2);
  }
  address.fixed_ = os::Address::parse(address.host_, address.port_);
  return address;
}

RendezvousAddress RendezvousAddress::on_this_host() {
  return RendezvousAddress{os::Address::local(concat("relay-meeting-", std::hex, random_number()))};
}

RendezvousAddress RendezvousAddress::of_listener(const os::Address& address) {
  if (!address.is_wildcard()) return RendezvousAddress{address};
  return RendezvousAddress{*os::Address::parse("127.0.0.1", address.port())};
}

os::Socket RendezvousAddress::listen() const {
  // A host's own name often resolves to loopback there, and to something else everywhere else.
  const os::Address address =
      fixed_ && is_own(*fixed_) ? *fixed_ : wildcard_for(host_).with_port(port_);
  auto listener = os::Socket::listen(address);
  if (!listener) {
    throw StartupError(concat("the rendezvous ", text_,
                              " is already in use. Check that only one "
                              "launcher has node rank 0, or choose another port"));
  }
  return std::move(*listener);
}

std::optional<os::Socket> RendezvousAddress::listen_if_own() const {
  try {
    if (std::ranges::none_of(resolve(), is_own)) return std::nullopt;
    return listen();
  } catch (const Error&) {
    return std::nullopt;
  }
}

std::vector<os::Address> RendezvousAddress::resolve() const {
  return fixed_ ? std::vector{*fixed_} : os::Address::resolve_all(host_, port_);
}

}  // namespace relay::bootstrap
