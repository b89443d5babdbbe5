// Calls a rank whose link has broken for good, as one over UCX does, for as long as its host
// refuses the calls. A paused process's kernel takes or ignores a call, so one that is refused for
// the whole timeout is with a process that is dead or behind a firewall. That needs no word from
// the rank's own agent, which may be paused.
#pragma once

#include <map>
#include <optional>
#include <vector>

#include "job/generation.hpp"
#include "job/switchboard.hpp"

namespace relay {

class RefusalWatch {
 public:
  RefusalWatch(Switchboard& switchboard, const Generation& generation)
      : switchboard_(switchboard), generation_(generation) {}

  /// Returns those that have refused every call for the timeout, each once.
  std::vector<Rank> step(Time now);

 private:
  struct Suspect {
    Time next_look;
    Duration refused_for{};
    std::optional<Time> last_refusal{};
    std::optional<os::Socket> attempt{};
  };

  /// Only the first time counts.
  void suspect(Rank peer, Time now);
  /// Returns false once the peer has taken a call.
  bool call(Rank peer, Suspect& suspect, Time now) const;

  Switchboard& switchboard_;
  const Generation& generation_;
  RankSet ever_suspected_;
  std::map<Rank, Suspect> suspects_;
};

}  // namespace relay
