// How fast the gossip of a job goes, and on which connections. No I/O.
//
// Every connection gets the latest gossip in the end, so nothing that is concluded from it depends
// on these times. In a large job most are in no hurry, because a node pays for each packet.
#pragma once

#include "os/clock.hpp"
#include "route/shape.hpp"

namespace relay {

/// A roll call takes more rounds in a large job, and each costs more.
class Tempo {
 public:
  explicit Tempo(const Shape& shape);

  bool is_large() const { return slowness_ > 1; }
  /// What stands in this job for that long in a small one.
  Duration stretch(Duration time) const;

 private:
  double slowness_;
};

/// Says when a neighbour may be told again. The first news leaves at once. After that, what arrives
/// within an interval leaves together.
class Pacer {
 public:
  /// The shape must outlive it.
  Pacer(const Shape& shape, Rank self);

  /// Ask once in a round for each connection that lacks the latest gossip, and send if true.
  bool admit(Rank peer, bool was_ever_told, Time now);
  /// Returns when the next round is due for those that were held back.
  Time end_round(Time now);

 private:
  struct Schedule {
    Duration interval{};
    Time next_round{};
    bool is_wanted = false;
  };

  bool is_brisk(Rank peer) const;

  const Shape& shape_;
  Rank self_;
  Tempo tempo_;
  Schedule brisk_;
  Schedule slow_;
};

}  // namespace relay
