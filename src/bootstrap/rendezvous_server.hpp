// Where the nodes of a job find each other. It gives each agent that calls a seat, and has a
// Formation make a job of them.
//
// Once the job has formed, its only use is to give a restarted launcher its place back. If it has
// been restarted itself, it learns of the job from the first surviving launcher to call.
#pragma once

#include <algorithm>
#include <list>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "bootstrap/formation.hpp"
#include "bootstrap/messages.hpp"
#include "channel/reception.hpp"

namespace relay::bootstrap {

class RendezvousServer {
 public:
  /// One is zero: `relay run` knows how many launchers will come, and any other how many processes.
  struct Expecting {
    int node_count = 0;
    int job_size = 0;
    /// Under `relay run`, as in node rank 0's own announcement.
    JobIdentity identity;
    /// Zero if the job needs them all. With so many, it waits only a part of the timeout for more.
    int min_nodes = 0;
    Duration startup_timeout{};
    /// As in node rank 0's announcement.
    bool may_rejoin = false;
  };

  RendezvousServer(os::Poller& poller, os::Socket listener, const Secret& secret,
                   Expecting expecting);

  /// Call after every wait on the poller.
  void step(Time now);
  Time deadline() const;
  os::Address address() const { return reception_.address(); }

  /// Whom the job has started without, and why. Empty if it has all.
  const std::string& shortfall() const { return formation_.shortfall(); }
  /// Keeps it for restarted launchers, if it is of a later generation than the one it has.
  void note_roster(const Roster& roster);
  /// For a node rank 0 that is already in the job, and need not wait for a survivor to call.
  void resume_with(const RankLayout& layout, const Roster& roster);
  /// Launchers with --join, which are for an Entrance to answer.
  std::vector<Caller> take_joiners() { return std::exchange(joiners_, {}); }
  /// The job ended well on this node, so the others must not look for this rendezvous again.
  void say_ended_well();
  /// Later callers get no answer, as if it had already gone.
  void stop_taking_calls() { takes_calls_ = false; }
  /// Whether all that it has said has reached the other hosts.
  bool is_flushed() const;

 private:
  using Phase = Formation::Phase;

  /// A launcher that has announced itself, and has no seat yet.
  struct Claim {
    std::unique_ptr<Channel> channel;
    Announcement node;
    Time arrival;
    bool has_probed = false;
  };

  void greet(Caller caller, Time now);
  /// For an agent whose channel has broken. Returns false if it has no seat.
  bool give_seat_back(const Announcement& node, std::unique_ptr<Channel>& channel);
  /// Turns it away if not. Under another launcher there is no need: each job has a new secret.
  bool is_for_this_job(const Claim& claim);
  /// Returns false while it is not known whether the seat's holder is alive.
  bool settle(Claim& claim, Time now);
  std::optional<std::string> objection_to(const Announcement& node) const;
  void turn_away(const Claim& claim, const std::string& objection);
  void seat_newcomer(Claim claim);
  void seat_survivor(Claim claim, Seat& seat);
  void take_witness(Claim claim);
  void serve(Seat& seat);
  /// Returns whether the message made sense.
  bool handle(Seat& seat, ToServer message);
  bool note_descriptor(const Seat& seat, JobDescriptor descriptor);
  void vacate(Seat& seat);
  /// Vacates the seats whose channels have closed, unless their agents may yet call again.
  void review_closed_seats(Time now);

  Phase phase() const { return has_formed_ ? Phase::formed : formation_.phase(); }
  /// Whether it is too early to say that no job of this name is running.
  bool awaits_witnesses(Time now) const;
  void resume_job(Time now);
  void enter_formed_phase();

  Reception reception_;
  /// Whether agents bring the ranks that another launcher has given.
  bool takes_arrivals_;
  JobIdentity identity_;
  std::vector<Seat> seats_;
  /// Launchers that came in by --join. They tell of the job as survivors do, but hold no node rank.
  std::list<Seat> witnesses_;
  int min_nodes_;
  bool may_be_returning_;
  Formation formation_;
  Duration patience_for_witnesses_;
  /// That long after the first step.
  Time witnesses_due_ = never;
  bool is_awaiting_witnesses_ = false;
  bool has_told_of_wait_ = false;
  bool has_formed_ = false;
  bool takes_calls_ = true;
  std::list<Claim> claims_;
  std::vector<Caller> joiners_;
  Time next_review_ = never;
  Time next_vacancy_ = never;
  /// Empty until the job has formed, or a survivor has told of it.
  std::optional<RankLayout> layout_;
  Roster roster_;
};

}  // namespace relay::bootstrap
