// Plays the part of job/mesh.hpp around the real Membership: it carries gossip and last words.
#pragma once

#include <list>

#include "fake_lookout.hpp"

namespace relay::sim {

class FakeMesh {
 public:
  FakeMesh(const Post& post, Backlogs& backlogs);

  /// Welcomes a member of this generation, and turns any other caller away.
  void answer(Call call);
  void step();
  void close(const Message& last_words);

  Membership& membership() { return membership_; }
  FakeLookout& lookout() { return lookout_; }

 private:
  void listen();
  void handle(Rank rank, const Message& message);
  void part_from_the_absent();
  void spread_gossip();
  void trace_gossip() const;

  Post post_;
  Membership membership_;
  FakeLookout lookout_;
  std::list<Call> guests_;
  Time next_gossip_{};
};

}  // namespace relay::sim
