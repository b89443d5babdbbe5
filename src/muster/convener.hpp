// Rank 0's part in a muster. With one channel to each node's steward, it waits for every rank to
// arrive, then for every rank's address, and hands back the roster. It has no clock: a process says
// when it has waited enough.
#pragma once

#include <list>
#include <memory>
#include <optional>
#include <vector>

#include "link/reception.hpp"
#include "muster/messages.hpp"

namespace relay::muster {

class Convener {
 public:
  Convener(os::Poller& poller, os::Socket listener, const Secret& secret, int job_size);

  /// Call after every wait on the poller.
  void step(Time now);
  /// Whether the roster or a failure has reached the other hosts.
  bool is_finished() const;
  const std::optional<StartFailure>& failure() const { return failure_; }

 private:
  enum class Phase { arriving, enrolling, settled };

  struct Node {
    std::unique_ptr<Channel> channel;
    Greeting greeting;
    std::uint64_t key = 0;
  };

  /// One for each rank.
  struct Place {
    /// Null until it arrives.
    const Node* node = nullptr;
    std::uint64_t cores_key = 0;
    /// Its incarnation is 0 until it enrols.
    Member member;
  };

  void greet(Caller caller);
  void serve(Node& node);
  /// Returns whether the message made sense.
  bool handle(const Node& node, ToConvener message);
  void note_arrival(const Node& node, const Arrival& arrival);
  bool has_arrived_at(const Node& node, Rank rank) const;

  void welcome_all();
  void form_job();
  StartFailure describe_timeout() const;
  void settle(const FromConvener& message);

  /// Only while ranks are arriving.
  std::optional<Reception> reception_;
  std::list<Node> nodes_;
  std::vector<Place> places_;
  Phase phase_ = Phase::arriving;
  /// The ranks that have been heard from in this phase.
  std::size_t heard_count_ = 0;
  /// Where other hosts reached this one, unless all came by loopback.
  std::optional<std::string> public_ip_;
  std::optional<StartFailure> failure_;
};

}  // namespace relay::muster
