// Plays the part of job/tethers.hpp.
#pragma once

#include <map>
#include <optional>

#include "fake_line.hpp"
#include "membership/membership.hpp"
#include "post.hpp"

namespace relay::sim {

class FakeTethers {
 public:
  /// By rank. Empty for one that has ended in good order.
  using Sockets = std::map<Rank, std::optional<Socket>>;

  FakeTethers(const Post& post, Backlogs& backlogs, Membership& membership, Sockets inherited);

  void welcome(Rank rank, Socket socket);
  void listen();
  void disown_the_lost();
  bool are_established() const { return are_established_; }

  void say_farewell(const std::shared_ptr<const Farewell>& farewell);
  Sockets release();

 private:
  void dial(Rank rank);
  void follow_calls();
  bool read(Rank rank, std::optional<Socket>& socket);

  Post post_;
  Backlogs& backlogs_;
  Membership& membership_;
  Sockets sockets_;
  std::map<Rank, FakeLine> calls_;
  std::map<Rank, Time> expiries_;
  Time calls_due_;
  bool are_established_ = false;
};

}  // namespace relay::sim
