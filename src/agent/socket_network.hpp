// The mesh's network, over real sockets.
#pragma once

#include "link/reception.hpp"
#include "membership/network.hpp"

namespace relay {

class SocketNetwork final : public Network {
 public:
  /// An agent that is the only one needs no listener.
  SocketNetwork(os::Poller& poller, const Secret& secret, AgentId self,
                std::optional<os::Socket> listener);

  std::unique_ptr<Connection> dial(const AgentAddress& agent) override;
  std::vector<Call> accept(Time now) override;
  Time deadline() const { return reception_ ? reception_->deadline() : never; }

  /// From now on connections close in good order, so that the others know at once that this agent
  /// has gone without a farewell.
  void die() { is_dying_ = true; }

 private:
  os::Poller& poller_;
  Secret secret_;
  std::optional<Reception> reception_;
  bool is_dying_ = false;
  bool has_warned_ = false;
};

}  // namespace relay
