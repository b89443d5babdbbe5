// A listening socket and the callers that have not yet said who they are. Strangers can cost it a
// bounded number of descriptors for a bounded time, and nothing else.
#pragma once

#include <list>
#include <memory>
#include <vector>

#include "link/channel.hpp"

namespace relay {

/// An authenticated connection, and the first thing said on it.
struct Caller {
  std::unique_ptr<Channel> channel;
  wire::Bytes introduction;
};

class Reception {
 public:
  Reception(os::Poller& poller, os::Socket listener, const Secret& secret, Callees answers_to);
  ~Reception() { listener_.stop_listening(); }

  /// Call after every wait on the poller. A genuine caller may be dropped before it is introduced,
  /// if it is slow or among many strangers, and should call again.
  std::vector<Caller> step(Time now);
  /// When step() is due even if the poller stays quiet.
  Time deadline() const;
  /// From now on, a caller that there is no descriptor for just waits. Until then, step() throws
  /// os::Exhausted.
  void tolerate_shortage() { tolerates_shortage_ = true; }

  os::Address address() const { return listener_.own_address(); }

 private:
  struct Stranger {
    std::unique_ptr<Channel> channel;
    Time arrival;
  };

  void admit(Time now);
  void wait_for_room(const os::Exhausted& shortage, Time now);

  os::Poller& poller_;
  os::Socket listener_;
  os::Readiness readiness_;
  Secret secret_;
  Callees answers_to_;
  std::size_t max_strangers_;
  /// Oldest first.
  std::list<Stranger> strangers_;
  Time next_admission_{};
  bool tolerates_shortage_ = false;
  bool has_warned_ = false;
};

}  // namespace relay
