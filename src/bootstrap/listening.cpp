#include "bootstrap/listening.hpp"

#include <algorithm>

#include "channel/handshake.hpp"
#include "os/cores.hpp"
#include "os/environment.hpp"
#include "os/interface.hpp"
#include "os/text.hpp"

namespace relay::bootstrap {
namespace {

bool has_only_ipv6(const std::string& own_name) {
  try {
    return os::Address::resolve(own_name, 0).family() == AF_INET6;
  } catch (const Error&) {
    // A job on one host does not need that host's name to resolve.
    return false;
  }
}

bool has_outward_ipv6() {
  return std::ranges::any_of(os::interfaces(), [](const os::Interface& each) {
    return each.address.family() == AF_INET6 && !each.address.is_loopback();
  });
}

}  // namespace

std::optional<os::Address> chosen_address(const JobOptions& options,
                                          std::optional<Rank> launch_rank) {
  auto host = options.listen_address;
  auto interface = options.interface;
  if (!host && !interface) {
    host = os::text_from_environment("RELAY_LISTEN_ADDRESS");
    interface = os::text_from_environment("RELAY_INTERFACE");
  }
  if (host) return os::Address::resolve(*host, 0);
  if (!interface) return std::nullopt;
  const std::vector<os::Interface> matches = os::match_interfaces(*interface, os::interfaces());
  if (!launch_rank) return matches.front().address;
  return os::deal_interface(matches, *launch_rank, os::allowed_cores());
}

os::Address wildcard_for(const std::string& own_name) {
  // Callers may know the name otherwise than this host does, and "::" takes both kinds of call.
  return os::Address::resolve(has_outward_ipv6() || has_only_ipv6(own_name) ? "::" : "0.0.0.0", 0);
}

os::Address address_for_invitations(const JobOptions& options) {
  if (const auto chosen = chosen_address(options)) return *chosen;
  return wildcard_for(os::host_name());
}

os::Socket listen_at(const os::Address& address, const JobOptions& options) {
  const auto range =
      options.port_range ? options.port_range : os::ports_from_environment("RELAY_PORT_RANGE");
  if (!range) {
    if (auto listener = os::Socket::listen(address)) return std::move(*listener);
  }
  // The kernel runs out of ports to choose from just after a large job on this host has crashed.
  const PortRange ports = range.value_or(PortRange{10000, 32767});

  // From a random port on, so that the processes of one host seldom try the same one.
  const int count = ports.last - ports.first + 1;
  const std::uint64_t start = random_number() >> 1;
  for (int attempt = 0; attempt < count; ++attempt) {
    const auto port = static_cast<std::uint16_t>(ports.first + (start + attempt) % count);
    if (auto listener = os::Socket::listen(address.with_port(port))) return std::move(*listener);
  }
  throw StartupError(concat(
      "no free port on ", address.ip(), range ? " in RELAY_PORT_RANGE" : "",
      ". Each process on a host needs one, and so does its agent in a job of several hosts"));
}

std::optional<os::Socket> listen_if_room(const os::Address& address, int other_ports) {
  const auto range = os::ports_from_environment("RELAY_PORT_RANGE");
  if (range && range->last - range->first < other_ports) return std::nullopt;
  try {
    return listen_at(address, {});
  } catch (const Error&) {
    return std::nullopt;
  }
}

Timeouts timeouts_from(const JobOptions& options) {
  const auto chosen = [](std::optional<std::chrono::milliseconds> from_code,
                         const char* variable) -> std::optional<Duration> {
    if (from_code) return bounded(*from_code);
    return os::seconds_from_environment(variable);
  };
  // The pause limit is off by default: see JobOptions, and
  // journal/bugs/43-pause-limit-expels-healthy.md.
  Timeouts timeouts{chosen(options.timeout, "RELAY_TIMEOUT_S").value_or(30s),
                    chosen(options.pause_limit, "RELAY_PAUSE_LIMIT_S")};
  if (timeouts.timeout <= 0s) throw MisuseError("the timeout (RELAY_TIMEOUT_S) must be above zero");
  if (timeouts.pause_limit <= 0s) timeouts.pause_limit.reset();
  return timeouts;
}

}  // namespace relay::bootstrap
