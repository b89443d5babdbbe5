// One peer whose direct path is in trouble: the route that stands in for it, and the rule by which
// the peer counts as unreachable all the same.
//
// That takes the detector's own verdict, a timeout in which no third has reached the peer, and then
// one more round of questions. It is put off while only paused hosts could tell otherwise:
//
// - no possible third has answered that round,
// - nothing could be decided without the mute ones anyway, or
// - some third is mute, and another has reached the peer within the timeout, by a detour of its
// own.
#pragma once

#include "membership/detour/route.hpp"
#include "membership/detour/search.hpp"

namespace relay::detour {

class Detour {
 public:
  Detour(AgentId peer, Time now) : peer_(peer), troubled_at_(now), lost_at_(now) {}

  /// The better of what the direct path and the route show, as of the last judge().
  const PeerStatus& status() const { return status_; }
  Route* route() { return route_ ? &*route_ : nullptr; }
  bool has_route() const { return route_.has_value(); }
  std::optional<AgentId> third() const {
    return route_ ? std::optional{route_->third()} : std::nullopt;
  }
  /// The last answer that came by a route.
  std::optional<Time> answered_at() const { return answered_at_; }
  /// It has had a route, and its direct path is in trouble, or has seemed to heal once before.
  bool needs_a_third() const { return answered_at_ && (is_in_trouble_ || has_relapsed_); }
  void send(const wire::Bytes& message, Time now);

  /// Takes a third's word. Returns whether that third could carry a new route.
  bool hear(AgentId third, const Sighting& sighting, Time asked_at, DirectPaths& paths,
            Search& search, Time now);
  /// That third has passed a message of the peer's on. It may be gone before it can be asked.
  void note_parcel(AgentId third, Time now);
  void open(Route route) { route_ = std::move(route); }

  /// Drops a route that has failed. Returns whether the search is to look for another.
  bool review(const PeerStatus& direct, DirectPaths& paths, Search& search, Time now);
  /// Only a full round stands between the peer and its verdict.
  bool is_due() const { return is_due_ && !is_ruled_out_; }
  bool is_ruled_out() const { return is_ruled_out_; }
  void note_round(Time now);
  void judge(const PeerStatus& direct, DirectPaths& paths, Search& search, Time now);
  /// The direct path has done without it for a while.
  bool is_needless(const PeerStatus& direct, const detector::Timing& timing, Time now) const;

 private:
  /// A peer that sends by a third and has no connection of its own here can't make one.
  bool is_troubled(const PeerStatus& direct) const {
    return !is_sound(direct) || (has_had_parcel_ && !direct.is_connected);
  }
  void note_working_path(AgentId third, Time time);
  bool calls_for_a_third(const PeerStatus& direct) const;
  /// When the timeout is over, as far as thirds are concerned.
  Time timeout_ends_at(Duration timeout, const Search& search, Time now) const;
  void weigh_last_round(const DirectPaths& paths, Search& search, Time now);

  AgentId peer_;
  PeerStatus status_;
  std::optional<Route> route_;
  /// When the direct path was last seen in trouble, and since when no route has stood in for it.
  Time troubled_at_;
  Time lost_at_;
  /// Those whose thirds have lost the peer.
  int lost_routes_ = 0;
  bool is_in_trouble_ = true;
  bool has_relapsed_ = false;
  bool is_wanted_ = false;
  bool has_had_parcel_ = false;
  std::optional<Time> answered_at_;

  /// When each third's path to the peer last worked, by its latest word.
  std::map<AgentId, Time> worked_at_;
  /// The latest of those.
  Time last_worked_at_{};
  bool is_due_ = false;
  /// The first round since then, and the first such that a third has answered in time. Later ones
  /// don't put off the verdict, or thirds that are always slow would for ever.
  Time last_round_ = never;
  Time answered_round_ = never;
  /// When it last answered a third's third.
  std::optional<Time> alive_at_;
  bool is_ruled_out_ = false;
};

}  // namespace relay::detour
