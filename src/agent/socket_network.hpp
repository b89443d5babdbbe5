// The mesh's network, over real sockets.
#pragma once

#include "channel/reception.hpp"
#include "membership/network.hpp"

namespace relay {

class SocketNetwork final : public Network {
 public:
  /// What its connections go by.
  struct Conditions {
    bool is_dying = false;
    /// Zero until there is a roster.
    std::size_t hosts = 0;
    Duration timeout = Duration::max();
  };

  /// An agent that is the only one needs no listener.
  SocketNetwork(os::Poller& poller, const Secret& secret, AgentId self,
                std::optional<os::Socket> listener);

  /// Takes signed calls at that listener. Returns its port, or zero if the kernel can't sign.
  std::uint16_t take_signed_calls(os::Socket listener);

  /// Has the plain port also answer launchers that want to join, which know only that secret.
  void expect_joiners(const Secret& secret) {
    if (reception_) reception_->take_rendezvous_calls(secret);
  }
  void close_plain_port() { reception_.reset(); }
  /// Those that accept() has come across.
  std::vector<Caller> take_joiners() { return std::exchange(joiners_, {}); }
  /// Likewise, the processes that ask for a detour.
  std::vector<Caller> take_detour_calls() { return std::exchange(detour_calls_, {}); }

  std::unique_ptr<Connection> dial(const AgentAddress& agent) override;
  std::unique_ptr<Connection> dial_signed(const AgentAddress& agent) override;
  std::vector<Call> accept(Time now) override;
  Time deadline() const;

  /// From now on connections close in good order, so that the others know at once that this agent
  /// has gone without a farewell.
  void die() { conditions_.is_dying = true; }
  void note_hosts(std::size_t hosts) { conditions_.hosts = hosts; }
  void note_timeout(Duration timeout) {
    conditions_.timeout = std::min(conditions_.timeout, timeout);
  }

 private:
  std::unique_ptr<Connection> call(const AgentAddress& agent, bool is_signed);
  /// Each agent has its own, so that one which takes another's port does not pass for it.
  Secret::Digest packet_key(AgentId callee) const;

  os::Poller& poller_;
  Secret secret_;
  AgentId self_;
  std::optional<Reception> reception_;
  std::optional<Reception> signed_reception_;
  std::vector<Caller> joiners_;
  std::vector<Caller> detour_calls_;
  Conditions conditions_;
  bool has_warned_ = false;
};

}  // namespace relay
