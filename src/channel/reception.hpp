// A listening socket and the callers that have not yet said who they are. Strangers can cost it a
// bounded number of descriptors for a bounded time, and nothing else.
#pragma once

#include <functional>
#include <list>
#include <map>
#include <memory>
#include <string>
#include <vector>

#include "channel/channel.hpp"

namespace relay {

/// An authenticated connection, and the first thing said on it.
struct Caller {
  std::unique_ptr<Channel> channel;
  wire::Bytes introduction;
};

class Reception {
 public:
  Reception(os::Poller& poller, os::Socket listener, const Secret& secret, Callees answers_to);
  Reception(const Reception&) = delete;
  Reception& operator=(const Reception&) = delete;
  ~Reception();

  /// Call after every wait on the poller. A genuine caller may be dropped before it is introduced,
  /// if it is slow or among many strangers, and should call again.
  std::vector<Caller> step(Time now);
  /// For a caller that has more to say first. Its next message makes it a caller again.
  void take_back(std::unique_ptr<Channel> channel, Time now) {
    add_stranger(std::move(channel), now);
  }
  /// When step() is due even if the poller stays quiet.
  Time deadline() const;
  /// From now on, a caller that there is no descriptor for just waits. Until then, step() throws
  /// os::Exhausted.
  void tolerate_shortage() { tolerates_shortage_ = true; }
  /// See Handshake.
  void take_rendezvous_calls(const Secret& secret) { rendezvous_secret_ = secret; }
  void allow_padding() { allows_padding_ = true; }
  /// Has `watcher` see each call before anything is said on it.
  void watch_calls(std::function<void(const os::Socket&)> watcher) {
    watcher_ = std::move(watcher);
  }

  /// Has the next step() ask the kernel for calls, whatever the poller has said.
  void recheck() { readiness_.readable = true; }
  /// Whether it has found the kernel's queue empty since then.
  bool has_taken_all() const { return !readiness_.readable; }

  os::Address address() const { return listener_.own_address(); }

 private:
  /// How many of the strangers have come from each user or host.
  using Sources = std::map<std::string, std::size_t>;

  struct Stranger {
    std::unique_ptr<Channel> channel;
    Time arrival;
    Sources::iterator source;
  };
  using Strangers = std::list<Stranger>;

  /// Returns whether it is a stranger no longer, one way or the other.
  bool hear(Stranger& stranger, std::vector<Caller>& callers, Time now);
  std::size_t room_for_strangers() const;
  void admit(Time now);
  void add_stranger(std::unique_ptr<Channel> channel, Time now);
  /// Returns false if the next caller must wait until next_admission_.
  bool make_way(Time now);
  /// One that has not proved itself, if possible at or after `from`. The end if there is none.
  Strangers::iterator next_to_leave(Strangers::iterator from);
  void forget_source(const Stranger& stranger);
  void wait_for_room(const os::Exhausted& shortage, Time now);

  os::Poller& poller_;
  os::Socket listener_;
  os::Readiness readiness_;
  Secret secret_;
  std::optional<Secret> rendezvous_secret_;
  Callees answers_to_;
  std::function<void(const os::Socket&)> watcher_;
  long descriptor_limit_;
  /// Oldest first.
  Strangers strangers_;
  Sources sources_;
  Time next_admission_{};
  /// When the room was first and last found full, in the latest crowd.
  Time crowd_began_{};
  Time crowd_seen_{};
  bool tolerates_shortage_ = false;
  bool allows_padding_ = false;
  bool has_warned_ = false;
  bool has_warned_of_key_ = false;
};

}  // namespace relay
