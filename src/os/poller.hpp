// Waiting for descriptors, without callbacks: the poller sets flags, and whoever owns a descriptor
// clears a flag when a call would have blocked. So a descriptor that nobody is serving, such as
// that of a stalled conveyor, keeps nobody awake.
#pragma once

#include <atomic>
#include <cstdint>

#include "os/clock.hpp"
#include "os/descriptor.hpp"

namespace relay::os {

class Readiness;

class Poller {
 public:
  Poller();

  /// Sleeps until a flag is set, the time is up or a signal arrives. Returns whether one was set.
  bool wait(Duration limit);
  bool wait_until(Time deadline);
  /// How many waits were interrupted. If all signals are blocked, only a stop or a freeze does
  /// that.
  std::uint64_t interruptions() const { return interruptions_; }

 private:
  friend class Readiness;

  /// One batch. Returns how many it had.
  int take_events(Duration limit);

  Descriptor epoll_;
  std::atomic<int> watched_count_ = 0;
  bool has_fine_timeouts_ = true;
  std::uint64_t interruptions_ = 0;
};

/// One descriptor's flags. It must not outlive the descriptor or the poller. The end of a stream
/// and an error set both.
class Readiness {
 public:
  enum class Interest { reading, reading_and_writing };

  Readiness(Poller& poller, const Descriptor& descriptor, Interest interest);
  Readiness(const Readiness&) = delete;
  Readiness& operator=(const Readiness&) = delete;
  ~Readiness();

  bool readable = false;
  bool writable = false;
  /// The peer has closed, so a short read does not mean that there is nothing more to learn.
  bool hung_up = false;
  /// Is set with any of them, for an owner of too many descriptors to look at each.
  bool* any = nullptr;

 private:
  Poller& poller_;
  int watched_;
};

/// Wakes a poller from another thread or process. Nobody ever reads it: each ring is an edge.
class Bell {
 public:
  Bell();
  explicit Bell(Descriptor event) : event_(std::move(event)) {}

  void ring() const;
  const Descriptor& descriptor() const { return event_; }

 private:
  Descriptor event_;
};

}  // namespace relay::os
