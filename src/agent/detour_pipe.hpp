// One detour, at its third host: it calls the target, answers the caller, and then passes bytes
// both ways without looking at them.
//
// Each end's kernel sees only its own leg. So when either leg breaks or stalls, both are
// reset, and the ends dial again. An end that is only paused still acknowledges, and is waited for.
#pragma once

#include <cstddef>
#include <memory>
#include <optional>
#include <span>
#include <vector>

#include "channel/channel.hpp"
#include "link/stall_detector.hpp"

namespace relay {

class DetourPipe {
 public:
  /// `caller` is open, and in no poller. Throws without descriptors or memory.
  DetourPipe(os::Poller& poller, std::unique_ptr<Channel> caller, const os::Address& target,
             bool is_third_full, Time now);
  DetourPipe(const DetourPipe&) = delete;
  DetourPipe& operator=(const DetourPipe&) = delete;
  ~DetourPipe();

  /// Call after every wait on the poller, until it returns false.
  bool step(Time now);
  Time deadline() const { return next_step_; }
  bool is_bridged() const { return !caller_; }
  /// Whether its ends have nothing more to say, or have had the time to get something across.
  bool has_had_its_turn(Time now) const;
  /// When it last passed anything on.
  Time moved_at() const { return moved_at_; }

 private:
  struct Leg {
    bool has_stalled(Time now);

    os::Socket socket;
    std::optional<os::Readiness> readiness;
    std::vector<std::byte> buffer;
    /// What has come on this leg, and the other has yet to take.
    std::span<const std::byte> waiting;
    bool has_finished = false;
    /// It waits longer than an end does for its own leg, since giving up here ends the old
    /// connection before a new one stands.
    StallDetector stall_detector{2900ms};
  };

  enum class Flow { blocked, has_more, ended };

  /// Returns false once the caller has been declined, or has gone.
  bool call_target(Time now);
  void open(Leg& leg);
  Flow pass_on(Leg& from, Leg& to, Time now);

  os::Poller& poller_;
  os::Address target_address_;
  bool is_third_full_;
  /// Until it has been answered.
  std::unique_ptr<Channel> caller_;
  Leg to_caller_;
  Leg to_target_;
  Time next_look_;
  Time next_step_;
  Time bridged_at_{};
  /// Of both legs.
  Duration round_trip_{};
  Time moved_at_{};
};

}  // namespace relay
