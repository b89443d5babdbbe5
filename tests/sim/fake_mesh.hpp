// Plays the part of job/mesh.hpp around the real Membership: it carries gossip and last words.
#pragma once

#include <list>
#include <map>

#include "fake_lookout.hpp"
#include "fake_tethers.hpp"

namespace relay::sim {

/// As in job/old_watches.hpp.
struct OldWatches {
  RankSet own;
  std::vector<Rank> closers;
  std::multimap<Rank, Socket> sockets;
  FakeTethers::Sockets tethers;
};

class FakeMesh {
 public:
  FakeMesh(const Post& post, Backlogs& backlogs, OldWatches old_watches);

  /// Welcomes a member of this generation, and turns any other caller away.
  void answer(Call call);
  void step();
  bool is_established() const { return lookout_.is_established() && tethers_.are_established(); }
  bool hand_on_outcome();
  void say_farewell();
  OldWatches hand_over_to(const Cohort& next);

  Membership& membership() { return membership_; }
  FakeLookout& lookout() { return lookout_; }

 private:
  bool is_remote(Rank rank) const { return !post_.cohort.shape.share_node(rank, post_.rank); }
  void close(const Message& last_words);
  void look_after_old_watches();
  void listen();
  void handle(Rank rank, const Message& message, Socket* socket);
  void part_from_the_absent();
  void spread_gossip();
  void trace_gossip() const;

  Post post_;
  Membership membership_;
  FakeLookout lookout_;
  FakeTethers tethers_;
  std::list<Call> guests_;
  Pacer pacer_;
  OldWatches old_watches_;
  Time leaving_since_ = never;
};

}  // namespace relay::sim
