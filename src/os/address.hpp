// Where a socket listens: an IPv4 or IPv6 address and port, or a name on this host.
#pragma once

#include <sys/socket.h>

#include <cstdint>
#include <optional>
#include <string>
#include <vector>

namespace relay::os {

class Address {
 public:
  Address() = default;
  Address(const sockaddr* address, socklen_t length);

  /// Only a numeric address. It never asks a name server.
  static std::optional<Address> parse(const std::string& ip, std::uint16_t port);
  /// A name or a numeric address, preferring IPv4. Throws Error if it is unknown.
  static Address resolve(const std::string& host, std::uint16_t port);
  /// All of its addresses, with those of IPv4 first.
  static std::vector<Address> resolve_all(const std::string& host, std::uint16_t port);
  /// A name in Linux's abstract namespace, which disappears with its socket.
  static Address local(const std::string& name);

  bool is_local() const { return family() == AF_UNIX; }
  bool is_loopback() const;
  bool is_wildcard() const;
  std::string ip() const;
  std::uint16_t port() const;
  Address with_port(std::uint16_t port) const;
  std::string to_string() const;
  /// The same at both ends, although a socket of IPv6 sees an IPv4 address in another form.
  Address unmapped() const;

  int family() const { return storage_.ss_family; }
  const sockaddr* data() const { return reinterpret_cast<const sockaddr*>(&storage_); }
  socklen_t length() const { return length_; }

 private:
  sockaddr_storage storage_{};
  socklen_t length_ = 0;
};

std::string host_name();
/// Tells this machine from every other, and this run of it from earlier ones.
std::string machine_name();
/// Equal in processes that draw on the same ports, whatever their host names.
std::string name_of_ports();
/// Equal in processes that run on one kernel, whatever their host names and namespaces.
std::uint64_t kernel_key();
/// Equal in processes that have the same local addresses: one network namespace of one machine.
std::uint64_t network_key();

}  // namespace relay::os
