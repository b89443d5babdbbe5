#include "job/kept_connections.hpp"

#include <algorithm>
#include <utility>

#include "os/sweep.hpp"

namespace relay {

using State = Handover::State;

KeptConnection::KeptConnection(os::Socket socket, os::Poller& poller, const Origin& origin,
                               Time now)
    : peer(origin.peer),
      roster_id(origin.roster_id),
      since(now),
      stream(std::make_unique<TcpStream>(std::move(socket), poller)),
      handover(*stream, origin.key, origin.role) {}

void KeptConnections::keep(os::Socket socket, const KeptConnection::Origin& origin, Time now) {
  socket.stop_keeping_alive();
  socket.reset_on_close();
  try {
    connections_.push_back(
        std::make_unique<KeptConnection>(std::move(socket), poller_, origin, now));
  } catch (const os::Exhausted&) {
    // It is closed, and the next link makes a call.
  }
}

std::unique_ptr<KeptConnection> KeptConnections::take_for(std::uint64_t peer) {
  // The peer has most likely let go of the oldest too.
  const auto found = std::ranges::find_if(connections_, [&](const auto& connection) {
    return connection->peer == peer && connection->handover.role() == Handover::Role::dialler &&
           connection->handover.step() == State::idle;
  });
  if (found == connections_.end()) return nullptr;
  std::unique_ptr<KeptConnection> connection = std::move(*found);
  connections_.erase(found);
  return connection;
}

std::vector<std::unique_ptr<KeptConnection>> KeptConnections::accept_offers(
    std::uint64_t roster_id) {
  std::vector<std::unique_ptr<KeptConnection>> agreed;
  sweep(connections_, [&](std::unique_ptr<KeptConnection>& connection) {
    Handover& handover = connection->handover;
    if (handover.state() == State::idle || handover.offer().roster_id != roster_id) return false;
    if (handover.state() == State::offered) handover.accept();
    if (handover.step() != State::agreed) return false;
    agreed.push_back(std::move(connection));
    return true;
  });
  return agreed;
}

Time KeptConnections::step(Time now) {
  sweep(connections_, [&](const std::unique_ptr<KeptConnection>& connection) {
    return connection->handover.step() == State::broken ||
           now >= connection->since + longest_idleness;
  });
  return connections_.empty() ? never : connections_.front()->since + longest_idleness;
}

void KeptConnections::enter(const SharedRoster& roster) {
  connections_.remove_if([&](const std::unique_ptr<KeptConnection>& connection) {
    return roster.rank_of(connection->peer) == Roster::newcomer;
  });
}

bool KeptConnections::close_all() {
  return !std::exchange(connections_, {}).empty();
}

}  // namespace relay
