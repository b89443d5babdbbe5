// The connections that this process makes to keep an eye on others, and the evidence that they give
// to membership: who has exited, which hosts are silent, and who is there although it says nothing.
#pragma once

#include <map>
#include <optional>

#include "job/generation.hpp"
#include "job/inquiry.hpp"
#include "job/sounding.hpp"
#include "job/watch.hpp"
#include "membership/membership.hpp"
#include "membership/overlay.hpp"

namespace relay {

class Lookout {
 public:
  struct Peer {
    /// For those that this process gossips with.
    std::optional<Line> control;
    /// For those on other nodes.
    std::optional<Watch> watch;
    /// For a scout's successor on its first ring.
    std::optional<Sounding> sounding;
    /// For as long as its watch has timed out, if that was for refusals.
    std::optional<Inquiry> inquiry;
    /// The last roll call for which its kernel was made to answer.
    Time prodded_for{};
    /// Its watch's silence is no cause for complaint before then.
    Time excused_until{};
    /// It is watched only while a ring has a silent stretch.
    bool is_scouted = false;

    /// Those that it has.
    std::vector<Line*> lines();
    /// The most that any of them has shown.
    std::optional<Refusal> refusal();
  };

  Lookout(Switchboard& switchboard, const Generation& generation, Membership& membership, Time now);

  /// Keeps an eye on the host at the other end of one of a conveyor's links.
  void watch(Rank rank, Time now);
  /// That rank's control connection to this process has ended. If it has died since it answered the
  /// roll call, nobody else may be left to notice.
  void call_back(Rank rank, Time now);

  /// Call at every step, after reading all the peers' lines.
  void step(Time now);

  std::map<Rank, Peer>& peers() { return peers_; }
  /// Whether every peer that is still there has accepted its lines at some time.
  bool is_established();
  /// Those on other nodes whose kernels are answering this process.
  RankSet answering_peers(Time now) const;
  /// Whether those that this process calls from the start are all connected, or absent. Anyone that
  /// it calls counts as one, if a firewall may have taken all its other connections.
  bool has_reached_successors();
  /// The successors on other nodes that are not absent. If there are none, one that it has called
  /// since stands in, and a running one for choice.
  std::vector<Rank> remote_successors() const;

 private:
  void add_watch(Rank rank, Watch::Pace pace, Time now);
  void add_control(Rank rank, Time now);
  bool is_present_behind_a_firewall(Rank rank, const Peer& peer) const;
  void report_timeout(Rank rank, Peer& peer, Time now);
  void attest(Time since, Time now);
  static bool can_vouch_for(Peer& peer, Time since, Time now);
  void seek(Time now);
  void scout(Time now);
  void keep_one_watch(Time now);

  Switchboard& switchboard_;
  const Generation& generation_;
  Membership& membership_;
  Overlay overlay_;
  std::map<Rank, Peer> peers_;
  InquiryLog inquiries_;
  /// An inquiry has been left unfinished in this step.
  bool is_inquiring_ = false;
};

}  // namespace relay
