#include "yardsticks/tcp/connections.hpp"

#include <fmt/format.h>

#include <array>
#include <chrono>
#include <list>
#include <map>
#include <random>
#include <stdexcept>
#include <string>
#include <thread>
#include <utility>

#include "bootstrap/ticket.hpp"
#include "os/environment.hpp"

namespace bench {
namespace {

namespace os = relay::os;
using namespace std::chrono_literals;

/// From the end that listens to the end that calls, which sends the token as its first bytes.
struct Invitation {
  std::uint64_t token;
  relay::Rank target;
  relay::Rank listener;
  std::uint16_t lane;
  std::uint16_t port;
  std::array<char, 44> ip;
};

/// Half of a process's peers call it, so that no queue of calls grows longer than it must.
bool listens_for(relay::Rank rank, relay::Rank peer) {
  return (rank < peer) == ((rank + peer) % 2 == 0);
}

/// The address that Relay itself gives to this process's peers.
os::Address own_address() {
  if (const auto host = os::text_from_environment("RELAY_LISTEN_ADDRESS")) {
    const os::Address chosen = os::Address::resolve(*host, 0);
    if (!chosen.is_wildcard()) return chosen;
  }
  return os::Address::resolve(relay::bootstrap::Ticket::from_environment().value().suggested_ip, 0);
}

os::Socket listen_on_free_port() {
  const os::Address address = own_address();
  const auto ports = os::ports_from_environment("RELAY_PORT_RANGE").value_or(relay::PortRange{});
  for (int port = ports.first; port <= ports.last; ++port) {
    if (auto listener = os::Socket::listen(address.with_port(port))) return std::move(*listener);
  }
  throw std::runtime_error(fmt::format(
      "no free port on {}. RELAY_PORT_RANGE needs two for each process on a host", address.ip()));
}

class Connector {
 public:
  Connector(const relay::Job& job, std::size_t socket_bytes)
      : job_(job), socket_bytes_(socket_bytes) {
    // Before any call comes, since the handshake fixes the scale of the window.
    limit_buffers(listener_);
  }

  std::vector<Invitation> invite(const std::vector<Flow>& flows) {
    const os::Address address = listener_.own_address();
    std::random_device entropy;
    std::vector<Invitation> invitations;
    for (const Flow& flow : flows) {
      if (!listens_for(job_.rank(), flow.peer)) continue;
      Invitation invitation{std::uniform_int_distribution<std::uint64_t>{}(entropy), flow.peer,
                            job_.rank(), static_cast<std::uint16_t>(flow.lane), address.port()};
      address.ip().copy(invitation.ip.data(), invitation.ip.size() - 1);
      invited_[invitation.token] = {flow.peer, flow.lane};
      invitations.push_back(invitation);
    }
    return invitations;
  }

  void connect_all(const std::vector<Invitation>& invitations) {
    for (const Invitation& invitation : invitations) {
      const os::Address address = os::Address::resolve(invitation.ip.data(), invitation.port);
      calls_.push_back({invitation, address, os::Socket::open(address)});
      limit_buffers(calls_.back().socket);
    }
    const auto deadline = std::chrono::steady_clock::now() + 120s;
    while (!calls_.empty() || !invited_.empty()) {
      if (auto failure = job_.failure()) throw JobFailed(*failure);
      if (std::chrono::steady_clock::now() > deadline) give_up();
      while (auto socket = listener_.accept()) callers_.push_back(std::move(*socket));
      std::erase_if(calls_, [&](Call& call) { return try_to_finish(call); });
      std::erase_if(callers_, [&](os::Socket& socket) { return try_to_identify(socket); });
      std::this_thread::sleep_for(10ms);
    }
  }

  os::Socket take(const Flow& flow) { return std::move(connected_.at({flow.peer, flow.lane})); }

 private:
  using PeerAndLane = std::pair<relay::Rank, int>;

  struct Call {
    Invitation invitation;
    os::Address address;
    os::Socket socket;
  };

  void limit_buffers(os::Socket& socket) const {
    if (socket_bytes_ > 0) socket.limit_buffers(socket_bytes_);
  }

  bool try_to_finish(Call& call) {
    const os::Connecting state = call.socket.connect(call.address);
    if (state == os::Connecting::in_progress) return false;
    const auto token = std::as_bytes(std::span(&call.invitation.token, 1));
    if (state != os::Connecting::connected || call.socket.send(token).bytes != token.size()) {
      throw std::runtime_error(fmt::format("could not connect to rank {} at {}. Check firewalls",
                                           call.invitation.listener, call.address.to_string()));
    }
    connected_[{call.invitation.listener, call.invitation.lane}] = std::move(call.socket);
    return true;
  }

  /// False while the caller has said nothing. One without a token is dropped.
  bool try_to_identify(os::Socket& socket) {
    std::uint64_t token = 0;
    const os::Transfer transfer = socket.receive(std::as_writable_bytes(std::span(&token, 1)));
    if (transfer.result == os::Transfer::Result::would_block) return false;
    if (const auto invited = invited_.extract(token)) {
      connected_[invited.mapped()] = std::move(socket);
    }
    return true;
  }

  [[noreturn]] void give_up() const {
    const relay::Rank peer =
        calls_.empty() ? invited_.begin()->second.first : calls_.front().invitation.listener;
    throw std::runtime_error(
        fmt::format("no connection with rank {} on {} after two minutes. Check firewalls", peer,
                    job_.host_of(peer)));
  }

  const relay::Job& job_;
  std::size_t socket_bytes_;
  os::Socket listener_ = listen_on_free_port();
  std::map<std::uint64_t, PeerAndLane> invited_;
  std::list<Call> calls_;
  std::list<os::Socket> callers_;
  std::map<PeerAndLane, os::Socket> connected_;
};

}  // namespace

Connections connect_flows(Exchange& exchange, os::Poller& poller, const std::vector<Flow>& flows,
                          std::size_t socket_bytes) {
  Connector connector{exchange.job(), socket_bytes};
  connector.connect_all(exchange.deliver(connector.invite(flows)));
  Connections connections;
  for (const Flow& flow : flows) connections.emplace_back(poller, connector.take(flow), flow);
  return connections;
}

}  // namespace bench
