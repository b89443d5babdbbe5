#include "os/address.hpp"

#include <arpa/inet.h>
#include <netdb.h>
#include <netinet/in.h>
#include <sys/un.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <cstddef>
#include <cstring>
#include <filesystem>
#include <fstream>
#include <memory>

#include "os/numbers.hpp"
#include "os/text.hpp"
#include "relay/base/error.hpp"

namespace relay::os {
namespace {

template <typename Kind>
Kind view_as(const Address& address) {
  Kind kind;
  std::memcpy(&kind, address.data(), sizeof kind);
  return kind;
}

template <typename Kind>
Address address_of(const Kind& kind, socklen_t length = sizeof(Kind)) {
  return {reinterpret_cast<const sockaddr*>(&kind), length};
}

/// inet_pton() would refuse 10.0.0.010, and getaddrinfo() would then take it for 10.0.0.8.
std::optional<in_addr> parse_dotted_decimal(std::string_view text) {
  std::uint32_t bits = 0;
  for (int dots_left = 3; dots_left >= 0; --dots_left) {
    const std::size_t length = dots_left > 0 ? text.find('.') : text.size();
    const auto byte = parse_number<std::uint8_t>(text.substr(0, length));
    if (!byte || length == std::string_view::npos) return std::nullopt;
    bits = bits << 8 | *byte;
    if (dots_left > 0) text.remove_prefix(length + 1);
  }
  return in_addr{htonl(bits)};
}

}  // namespace

Address::Address(const sockaddr* address, socklen_t length)
    : length_(std::min<socklen_t>(length, sizeof storage_)) {
  std::memcpy(&storage_, address, length_);
}

std::optional<Address> Address::parse(const std::string& ip, std::uint16_t port) {
  if (const auto v4 = parse_dotted_decimal(ip)) {
    return address_of(sockaddr_in{.sin_family = AF_INET, .sin_port = htons(port), .sin_addr = *v4});
  }
  sockaddr_in6 v6{.sin6_family = AF_INET6, .sin6_port = htons(port)};
  if (::inet_pton(AF_INET6, ip.c_str(), &v6.sin6_addr) == 1) return address_of(v6);
  return std::nullopt;
}

Address Address::resolve(const std::string& host, std::uint16_t port) {
  return resolve_all(host, port).front();
}

std::vector<Address> Address::resolve_all(const std::string& host, std::uint16_t port) {
  if (auto numeric = parse(host, port)) return {*numeric};
  const addrinfo hints{.ai_socktype = SOCK_STREAM};
  addrinfo* found = nullptr;
  if (const int code = ::getaddrinfo(host.c_str(), nullptr, &hints, &found); code != 0) {
    throw Error(concat("could not find the address of \"", host, "\": ", ::gai_strerror(code)));
  }
  const std::unique_ptr<addrinfo, void (*)(addrinfo*)> owner{found, ::freeaddrinfo};
  std::vector<Address> addresses;
  for (const addrinfo* each = found; each != nullptr; each = each->ai_next) {
    const Address address = Address{each->ai_addr, each->ai_addrlen}.with_port(port);
    if (std::ranges::count(addresses, address.ip(), &Address::ip) == 0)
      addresses.push_back(address);
  }
  std::ranges::stable_sort(addresses, {},
                           [](const Address& each) { return each.family() != AF_INET; });
  return addresses;
}

Address Address::local(const std::string& name) {
  sockaddr_un local{.sun_family = AF_UNIX};
  const std::size_t length = name.copy(local.sun_path + 1, sizeof local.sun_path - 1);
  return address_of(local, static_cast<socklen_t>(offsetof(sockaddr_un, sun_path) + 1 + length));
}

bool Address::is_loopback() const {
  const std::string text = ip();
  return text.starts_with("127.") || text == "::1";
}

bool Address::is_wildcard() const {
  const std::string text = ip();
  return text == "0.0.0.0" || text == "::";
}

std::string Address::ip() const {
  std::array<char, INET6_ADDRSTRLEN> text{};
  if (family() == AF_INET) {
    const auto v4 = view_as<sockaddr_in>(*this);
    ::inet_ntop(AF_INET, &v4.sin_addr, text.data(), text.size());
  } else if (family() == AF_INET6) {
    const auto v6 = view_as<sockaddr_in6>(*this);
    ::inet_ntop(AF_INET6, &v6.sin6_addr, text.data(), text.size());
  }
  return text.data();
}

std::uint16_t Address::port() const {
  if (family() == AF_INET) return ntohs(view_as<sockaddr_in>(*this).sin_port);
  if (family() == AF_INET6) return ntohs(view_as<sockaddr_in6>(*this).sin6_port);
  return 0;
}

Address Address::with_port(std::uint16_t port) const {
  return parse(ip(), port).value_or(*this);
}

std::string Address::to_string() const {
  if (is_local()) return "a socket on this host";
  return family() == AF_INET6 ? concat('[', ip(), "]:", port()) : concat(ip(), ':', port());
}

Address Address::unmapped() const {
  constexpr std::string_view mapped = "::ffff:";
  const std::string text = ip();
  const auto plain = text.starts_with(mapped) ? parse(text.substr(mapped.size()), port()) : *this;
  return plain.value_or(*this);
}

std::string host_name() {
  std::array<char, 256> name{};
  ::gethostname(name.data(), name.size() - 1);
  return name.data();
}

namespace {

std::string boot_id() {
  std::string id;
  std::getline(std::ifstream{"/proc/sys/kernel/random/boot_id"}, id);
  return id;
}

std::string network_namespace() {
  std::error_code without_proc;
  return std::filesystem::read_symlink("/proc/thread-self/ns/net", without_proc).string();
}

}  // namespace

std::string machine_name() {
  // Machines may share a name, and those cloned from one snapshot share a boot id.
  return host_name() + boot_id();
}

std::string name_of_ports() {
  const std::string kernel = boot_id();
  return (kernel.empty() ? host_name() : kernel) + network_namespace();
}

std::uint64_t kernel_key() {
  const std::string kernel = boot_id();
  return std::hash<std::string>{}(kernel.empty() ? host_name() : kernel);
}

std::uint64_t network_key() {
  return std::hash<std::string>{}(machine_name() + network_namespace());
}

}  // namespace relay::os
