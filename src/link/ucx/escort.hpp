// The authenticated TCP connection that goes beside a UCX link. It introduces the two ends, closes
// when either lets go, and reveals a fabric that has stopped carrying their messages.
#pragma once

#include <cstdint>
#include <functional>
#include <optional>
#include <string>
#include <tuple>

#include "channel/channel.hpp"
#include "channel/wire.hpp"
#include "link/stall_detector.hpp"

namespace relay::ucx {

struct Introduction {
  /// In UCX's own form.
  std::string worker_address;
  /// A random number, without which no message reaches this end of the link.
  std::uint64_t token = 0;

  static auto fields(auto& self) { return std::tie(self.worker_address, self.token); }
};

/// The messages that one end has sent and received over UCX.
struct MessageCounts {
  std::uint64_t sent = 0;
  std::uint64_t received = 0;

  static auto fields(auto& self) { return std::tie(self.sent, self.received); }
};

class Escort {
 public:
  Escort(std::unique_ptr<Channel> connection, std::function<void()> on_silence, os::Poller& poller);

  /// Call once. Counts may go before it.
  void introduce(const Introduction& own) { connection_->send(wire::encode(own)); }
  /// Reads what has come. Returns the peer's introduction, once.
  std::optional<Introduction> listen();
  /// Call once a second, for as long as this end is being polled.
  void examine(const MessageCounts& own, Duration patience);

  LinkFault fault() const { return fault_; }

 private:
  void look_for_stall(const MessageCounts& own, Duration patience);

  std::unique_ptr<Channel> connection_;
  std::function<void()> on_silence_;
  StallDetector stall_detector_;
  LinkFault fault_ = LinkFault::none;
  bool is_introduced_ = false;

  MessageCounts peers_counts_;
  bool has_fresh_counts_ = false;
  std::uint64_t received_at_last_look_ = 0;
  /// Examinations, since a message last arrived, at which the peer had just said that one should.
  int vain_looks_ = 0;
};

}  // namespace relay::ucx
