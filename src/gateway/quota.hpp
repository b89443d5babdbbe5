// Decides how many blocks a link may put under way. A gateway has one quota for the credit that it
// grants, and another for what it leaves in the kernel unacknowledged.
//
// Both are limited by memory: a link has its standing blocks whatever the others do, so nothing can
// deadlock, and may borrow most of the floating ones, but never all.
//
// They may be limited by the network too: the blocks in flight on all links stay within a window.
//
// Blocks are handed out in large parts, and a link waits its turn for one. It does not wait for a
// link that has stalled: that one's peer may be paused for a day.
#pragma once

#include <limits>

#include "gateway/gateway_sizes.hpp"
#include "os/clock.hpp"

namespace relay {

/// What one link has of a quota.
struct Claim {
  int blocks = 0;
  /// Those of them that are, or soon will be, on the network.
  int in_flight = 0;
  /// When it last got more, or any of what it has crossed the network.
  Time moved_at{};
  /// When it got blocks, having none in flight, if none of them has been seen to cross yet.
  Time timed_since = never;
};

class Quota {
 public:
  static constexpr int no_window = std::numeric_limits<int>::max();

  struct Answer {
    int blocks = 0;
    /// If there are none: it is other links that it waits for, so later ones should wait too.
    bool keeps_its_turn = false;
  };

  /// A claim that has not moved for `patience` has stalled. So has one with blocks in flight that
  /// takes several times as long as they usually do.
  Quota(const GatewaySizes& sizes, Duration patience) : sizes_(sizes), patience_(patience) {}

  /// Claims may then be beyond it, until they have been used up.
  void resize(const GatewaySizes& sizes) { sizes_ = sizes; }

  // To be asked anything, it must first be shown all claims as they now stand.
  /// No link gets more than `part` blocks at a time. Both are taken to be at least one block, and
  /// the part at most the window: only blocks that move can open a window again.
  void start_count(Time now, int window, int part);
  void count(Claim& claim);
  /// When the next of them will have stalled.
  Time next_stall() const { return next_stall_; }

  /// Adds up to `wanted` blocks to the claim, all in flight.
  Answer admit(Claim& claim, int wanted);
  /// Adds up to `wanted` blocks that will not travel yet, and returns how many.
  int admit_idle(Claim& claim, int wanted);

 private:
  Duration patience_in_flight() const;
  Time stalls_at(const Claim& claim) const;
  bool has_stalled(const Claim& claim) const { return now_ >= stalls_at(claim); }
  int borrowed_by(const Claim& claim) const;
  /// As far as memory goes.
  int room_for(const Claim& claim) const;
  void add(Claim& claim, int blocks);

  GatewaySizes sizes_;
  Duration patience_;
  /// Until the first of a claim's blocks has crossed the network.
  Duration typical_wait_ = patience_ / 4;

  Time now_{};
  int window_ = no_window;
  int part_ = no_window;
  Time next_stall_ = never;
  int borrowed_ = 0;
  int borrowed_by_stalled_ = 0;
  /// Of the claims that have not stalled.
  int in_flight_ = 0;
};

}  // namespace relay
