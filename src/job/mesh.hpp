// The conversations of one generation: it carries membership's gossip between neighbours, and the
// questions of a process that has waited long.
#pragma once

#include <map>
#include <memory>
#include <utility>

#include "job/lookout.hpp"
#include "job/old_watches.hpp"
#include "job/vigil.hpp"

namespace relay {

class Mesh {
 public:
  Mesh(Switchboard& switchboard, Generation& generation, const Attendance& attendance,
       OldWatches old_watches, Time now);

  /// Takes a control connection, watch or tether that a member has made.
  void welcome(Rank rank, Purpose purpose, std::unique_ptr<Channel> channel);
  /// Takes either end of the connection by which a newcomer was admitted. Until they have watches,
  /// nothing else would show the one that the other has exited.
  void keep_as_old_watch(Rank rank, std::unique_ptr<Channel> channel) {
    old_watches_.channels.emplace(rank, std::move(channel));
  }
  void step(Time now);
  /// Whether the connections that this process makes from the start are up.
  bool is_established() { return lookout_.is_established() && tethers_.are_established(); }
  /// For a process that is about to leave. Call at every step, until it returns true: the kernel of
  /// each successor on another node has then acknowledged the outcome.
  bool hand_on_outcome(Time now);
  /// Says it on every connection, and hangs up.
  void say_farewell(Time now);
  /// Closes for the sake of the next generation, but for the watches and tethers with its members.
  OldWatches hand_over_to(const Roster& next, const Succession& succession, Time now);

  Membership& membership() { return membership_; }
  Lookout& lookout() { return lookout_; }

 private:
  /// One control connection's place in the flow of gossip.
  struct Conversation {
    /// The other end has this version, whichever of the two said it.
    std::uint64_t version_told = 0;
    int told_since_receipt = 0;
    int heard = 0;
    bool was_told_outcome = false;
  };

  /// A connection that the other end made.
  struct Guest {
    std::unique_ptr<Channel> channel;
    Conversation conversation;
  };

  /// Says the same last words on every connection but the tethers, and hangs up.
  void close(const Message& last_words, Time now);
  void listen(Time now);
  void look_after_old_watches(Time now);
  void handle(Rank rank, const Message& message, Channel* channel, Conversation& conversation,
              Time now);
  void hear_last_words(Time now);
  /// See disowning.hpp.
  void disown_the_lost(Time now);
  void part_from_the_absent(Time now);
  void spread_gossip(Time now);
  bool is_path_in_doubt(const Lookout::Peer& peer, Time now) const;
  void keep_vigil(Time now);

  Switchboard& switchboard_;
  Generation& generation_;
  const Attendance& attendance_;
  Membership membership_;
  Lookout lookout_;
  Tethers tethers_;
  Vigil vigil_;
  Pacer pacer_;
  OldWatches old_watches_;
  Time started_at_;
  Time leaving_since_ = never;

  /// On the lookout's control lines.
  std::map<Rank, Conversation> conversations_;
  std::map<std::pair<Rank, Purpose>, Guest> guests_;
};

}  // namespace relay
