// Where a job's rendezvous is: HOST:PORT, or a local socket if the job has only one host.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "os/socket.hpp"

namespace relay::bootstrap {

class RendezvousAddress {
 public:
  /// HOST:PORT, with an IPv6 address in brackets. Throws MisuseError.
  static RendezvousAddress parse(const std::string& text);
  /// A new one that no other host can reach.
  static RendezvousAddress on_this_host();
  /// The way to a listener of this process.
  static RendezvousAddress of_listener(const os::Address& address);

  /// Listens on the host's address if it is numeric and this host's own, and otherwise on all. A
  /// name need not resolve yet.
  os::Socket listen() const;
  /// Nothing if it is another host's, or in use.
  std::optional<os::Socket> listen_if_own() const;
  /// Nothing if the host is a name.
  const std::optional<os::Address>& numeric() const { return fixed_; }
  /// May ask a name server. Throws Error if the host is unknown, which may pass.
  std::vector<os::Address> resolve() const;
  const std::string& to_string() const { return text_; }

 private:
  explicit RendezvousAddress(const os::Address& address)
      : text_(address.to_string()), fixed_(address) {}
  RendezvousAddress() = default;

  std::string text_;
  std::string host_;
  std::uint16_t port_ = 0;
  /// Unless the host is a name.
  std::optional<os::Address> fixed_;
};

}  // namespace relay::bootstrap
