// One idle connection with each process on another node, in a job that is small enough. A tether
// shows nothing but that its other end has exited or left, so even the last survivor of a crash
// witnesses every exit for itself. Tethers pass from each generation to the next.
#pragma once

#include <map>
#include <memory>

#include "job/generation.hpp"
#include "job/line.hpp"
#include "membership/membership.hpp"

namespace relay {

/// The only thing ever said on a tether. Its ends may be in different generations.
struct Parting {
  std::uint64_t roster_id = 0;
  Farewell farewell;

  static auto fields(auto& self) { return std::tie(self.roster_id, self.farewell); }
};

class Tethers {
 public:
  /// By rank. Null for one that has ended in good order.
  using Channels = std::map<Rank, std::unique_ptr<Channel>>;

  Tethers(Switchboard& switchboard, const Generation& generation, Membership& membership,
          Channels inherited, Time now);

  /// Takes one that a member has dialled and been told is accepted.
  void welcome(Rank rank, std::unique_ptr<Channel> channel);
  /// Call at every step.
  void listen(Time now);
  /// Call after membership has heard anything, and before it says anything. See disowning.hpp.
  void disown_the_lost(Time now);
  /// Whether every call has been answered or refused, or has had the timeout.
  bool are_established() const { return are_established_; }

  /// For a process that leaves the job.
  void say_farewell(const Farewell& farewell, Time now);
  /// Those with ranks that are not lost, for the next generation.
  Channels release();

 private:
  void dial(Rank rank);
  void follow_calls(Time now);
  /// Returns whether it has broken.
  bool read(Rank rank, std::unique_ptr<Channel>& channel, Time now);

  Switchboard& switchboard_;
  const Generation& generation_;
  Membership& membership_;
  Channels channels_;
  std::map<Rank, Line> calls_;
  /// Until when the close of each lost rank's tether is waited for.
  std::map<Rank, Time> expiries_;
  Time calls_due_;
  bool are_established_ = false;
};

}  // namespace relay
