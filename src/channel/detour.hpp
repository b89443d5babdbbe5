// A way to a process that can't be reached directly: the agent of a third host passes the bytes on.
//
//   caller -> third   a DetourRequest, on an ordinary channel
//   third -> caller   a DetourAnswer, once it has a connection to the target or has given up
//
// After a yes, the socket is as good as one to the target, and the usual handshake follows on it.
// But what its kernel knows, such as acknowledgements, is then about the third.
#pragma once

#include <cstdint>
#include <memory>
#include <optional>
#include <tuple>

#include "channel/channel.hpp"

namespace relay {

struct DetourRequest {
  /// The incarnation of a member of the job. Without one, the answer only shows that the third
  /// runs.
  std::optional<std::uint64_t> target;
  /// The id of the caller's agent.
  std::uint64_t from = 0;

  static auto fields(auto& self) { return std::tie(self.target, self.from); }
};

struct DetourAnswer {
  bool is_bridged = false;
  /// The target's host says that nobody listens there.
  bool is_refused = false;
  /// The third has no descriptors left, so detours take turns. If this is bridged, another has made
  /// way for it.
  bool is_full = false;

  static auto fields(auto& self) {
    return std::tie(self.is_bridged, self.is_refused, self.is_full);
  }
};

/// One attempt through one third. It has no clock, so its owner decides when to give it up.
class DetourCall {
 public:
  enum class State {
    connecting,  ///< The third's kernel has not answered.
    ringing,     ///< It has, and its agent has not. A paused third leaves it here.
    asking,      ///< The agent runs, and is trying the target.
    // The rest are final.
    bridged,
    declined,  ///< The agent runs, and has no way to the target.
    refused,   ///< It runs, and the target's host has refused its call.
    full,      ///< It runs, and is to be asked again.
    failed,    ///< The third is out of reach or gone, or the connection broke.
  };

  /// A third that runs answers within this time, and two round trips.
  static constexpr Duration longest_try = 2s;

  /// `third` is the plain port of the agent `third_id`. Throws os::Exhausted without descriptors.
  DetourCall(os::Poller& poller, const Secret& secret, const os::Address& third,
             std::uint64_t third_id, const DetourRequest& request);

  /// Call after every wait on the poller.
  State step();
  /// See DetourAnswer.
  bool is_third_full() const { return answer_ && answer_->is_full; }
  /// Until take().
  os::Socket& socket() { return channel_->socket(); }
  /// Once it is bridged. The socket is connected, and can be given to Channel::dial().
  os::Socket take() &&;

 private:
  std::unique_ptr<Channel> channel_;
  std::optional<DetourAnswer> answer_;
};

}  // namespace relay
