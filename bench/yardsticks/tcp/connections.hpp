// Makes one plain TCP connection for each flow. Relay carries only the invitations to connect.
#pragma once

#include <cstddef>
#include <deque>
#include <vector>

#include "common/exchange.hpp"
#include "os/poller.hpp"
#include "os/socket.hpp"
#include "yardsticks/tcp/flows.hpp"

namespace bench {

struct Connection {
  Connection(relay::os::Poller& poller, relay::os::Socket connected, const Flow& carried)
      : socket(std::move(connected)),
        readiness(poller, socket.descriptor(), relay::os::Readiness::Interest::reading_and_writing),
        flow(carried) {}

  relay::os::Socket socket;
  relay::os::Readiness readiness;
  Flow flow;
};

/// A deque, because the poller points into its elements.
using Connections = std::deque<Connection>;

/// Collective. The connections are in the order of the flows. A `socket_bytes` of zero leaves the
/// buffers to the kernel. Throws JobFailed, or std::runtime_error if a connection can't be made.
Connections connect_flows(Exchange& exchange, relay::os::Poller& poller,
                          const std::vector<Flow>& flows, std::size_t socket_bytes);

}  // namespace bench
