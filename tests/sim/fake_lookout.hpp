// Plays the part of job/{lookout,watch,inquiry}.hpp: it follows their rules for what counts as
// evidence, and takes the kernels' answers from the simulated network. It makes no soundings,
// because every simulated firewall stops old connections too.
#pragma once

#include <map>
#include <optional>

#include "fake_line.hpp"
#include "job/inquiry.hpp"
#include "membership/membership.hpp"
#include "membership/overlay.hpp"
#include "post.hpp"

namespace relay::sim {

class FakeLookout {
 public:
  struct Watch {
    Time start;
    Time next_look;
    std::optional<Time> last_answer;
    int looks_in_silence = 0;
    bool has_timed_out = false;
    bool is_hesitating = false;
    Time presumed_until{};

    bool is_silent() const { return looks_in_silence >= 2; }
  };

  struct Peer {
    FakeLine line;
    /// For those on other hosts.
    std::optional<Watch> watch;
    bool is_scouted = false;
  };

  FakeLookout(const Post& post, Backlogs& backlogs, Membership& membership);

  void watch(Rank rank) { add_watch(rank, /*is_scouting=*/false); }
  void call_back(Rank rank);
  /// Call at every step, after reading all the peers' lines.
  void step();

  std::map<Rank, Peer>& peers() { return peers_; }
  bool is_established() const;
  RankSet answering_peers() const;
  bool has_reached_successors();
  std::vector<Rank> remote_successors() const;

 private:
  Peer& add_peer(Rank rank);
  void add_watch(Rank rank, bool is_scouting);
  void add_control(Rank rank);
  void look(Rank rank, Peer& peer);
  bool takes_calls(Rank rank) const;
  bool is_a_bare_call_taken(Rank rank) const;
  void report_timeout(Rank rank, Peer& peer);
  void report_refusal(Rank rank, const Peer& peer, Refusal refusal);
  void attest(Time since);
  void seek();
  void scout();
  void keep_one_watch();

  Post post_;
  const Shape& shape_;
  Backlogs& backlogs_;
  Membership& membership_;
  Overlay overlay_;
  Duration hesitation_;
  std::map<Rank, Peer> peers_;
  InquiryLog inquiries_;
};

}  // namespace relay::sim
