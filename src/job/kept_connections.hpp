// The connections of links that have ended. Each waits for the next link between the same two
// processes, of whichever conveyor and generation, which then needs no call.
//
// The two ends need not agree on what they keep. An end that drops a connection resets it, and an
// offer that is not accepted soon is followed by a call. See journal/2000-connections-are-kept.md.
#pragma once

#include <cstdint>
#include <list>
#include <memory>
#include <vector>

#include "link/handover.hpp"
#include "link/tcp_stream.hpp"
#include "roster/shared_roster.hpp"

namespace relay {

struct KeptConnection {
  /// For the names, see Handover and Hello.
  struct Origin {
    /// An incarnation.
    std::uint64_t peer = 0;
    std::uint64_t roster_id = 0;
    Secret key;
    Handover::Role role{};
  };

  KeptConnection(os::Socket socket, os::Poller& poller, const Origin& origin, Time now);

  std::uint64_t peer;
  std::uint64_t roster_id;
  Time since;
  std::unique_ptr<TcpStream> stream;
  Handover handover;
};

class KeptConnections {
 public:
  /// Those that nothing has used for so long are closed.
  static constexpr Duration longest_idleness = 60s;

  explicit KeptConnections(os::Poller& poller) : poller_(poller) {}

  void keep(os::Socket socket, const KeptConnection::Origin& origin, Time now);
  /// One on which this end may make an offer to that incarnation, or null.
  std::unique_ptr<KeptConnection> take_for(std::uint64_t peer);
  /// Accepts the offers for that generation, and gives up the connections that are agreed on.
  std::vector<std::unique_ptr<KeptConnection>> accept_offers(std::uint64_t roster_id);

  /// Returns when the next step is due, unless a connection stirs.
  Time step(Time now);
  /// Closes those to processes that are no members.
  void enter(const SharedRoster& roster);
  /// Returns whether there were any.
  bool close_all();

 private:
  os::Poller& poller_;
  /// Oldest first.
  std::list<std::unique_ptr<KeptConnection>> connections_;
};

}  // namespace relay
