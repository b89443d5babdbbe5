// One process's part on behalf of its node in a muster. It carries messages between the node's
// processes, its own included, and the convener, and keeps the one copy of the roster that they
// all read.
#pragma once

#include <list>
#include <memory>
#include <optional>
#include <string>

#include "link/reception.hpp"
#include "muster/invitation.hpp"
#include "muster/messages.hpp"
#include "rendezvous/shared_roster.hpp"

namespace relay::muster {

class Steward {
 public:
  static Callee of_this_node();
  /// It differs from node to node, and only holders of the secret can know it before it is taken.
  /// So no other user can take it.
  static os::Address address_for(const Invitation& invitation);

  /// Whoever gets to listen at that address is the steward.
  Steward(os::Poller& poller, os::Socket listener, Invitation invitation, Rank own_rank);

  /// Calls the convener, unless it has answered or a recent call may yet be.
  void keep_calling(Time now);
  /// Why it has not answered.
  const std::string& obstacle() const { return obstacle_; }

  /// Call after every wait on the poller.
  void step(Time now);
  /// Whether the roster or a failure is with all the processes.
  bool is_finished() const;

 private:
  struct Guest {
    std::unique_ptr<Channel> channel;
    /// Its launch rank from the start, and the rest once it enrols.
    Member member;
  };

  void hear_convener();
  void handle(const FromConvener& message);
  void greet(Caller caller);
  void hear(Guest& guest);
  void hand_out(const Roster& roster);
  void fail(const StartFailure& failure);
  void tell_convener(const ToConvener& message);
  bool is_settled() const { return roster_ || failure_; }

  os::Poller& poller_;
  Invitation invitation_;
  Rank own_rank_;
  Reception reception_;
  std::list<Guest> guests_;

  std::unique_ptr<Channel> convener_;
  Time call_expiry_{};
  std::string obstacle_;
  bool is_noted_ = false;
  std::optional<StartFailure> failure_;
  std::optional<rendezvous::SharedRoster> roster_;
};

}  // namespace relay::muster
