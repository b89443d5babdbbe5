// Where the nodes of a job find each other. It gives each node its ranks, gathers the processes'
// addresses and hands back the roster. It has no timeout: an agent says when it has waited enough.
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

#include "link/reception.hpp"
#include "rendezvous/messages.hpp"

namespace relay::rendezvous {

class MeetingPoint {
 public:
  MeetingPoint(os::Poller& poller, os::Socket listener, const Secret& secret, int node_count);

  /// Call after every wait on the poller.
  void step(Time now);
  Time deadline() const { return std::min(reception_.deadline(), next_review_); }
  os::Address address() const { return reception_.address(); }

  /// Keeps it for restarted launchers, if it is of a later generation than the one it has.
  void note_roster(const Roster& roster);
  /// The job ended well on this node, so the others must not look for this meeting point again.
  void say_farewell();
  /// Whether all that it has said has reached the other hosts.
  bool is_flushed() const;

 private:
  enum class Phase { announcing, enrolling, formed, abandoned };

  /// One for each node rank.
  struct Seat {
    std::unique_ptr<Channel> channel;
    Announcement node;
    Placement placement;
    bool has_said_farewell = false;
  };

  /// A launcher that has announced itself, and has no seat yet.
  struct Claim {
    std::unique_ptr<Channel> channel;
    Announcement node;
    Time arrival;
  };

  void greet(Caller caller, Time now);
  /// Returns false while it is not known whether the seat's holder is alive.
  bool settle(Claim& claim, Time now);
  std::optional<std::string> objection_to(const Announcement& node) const;
  void turn_away(const Claim& claim, const std::string& objection);
  void seat_newcomer(Claim claim);
  void seat_survivor(Claim claim);
  void serve(Seat& seat);
  /// Returns whether the message made sense.
  bool handle(Seat& seat, ToMeeting message);
  bool enrol(const Seat& seat, std::vector<Member> members);
  bool note_charter(const Seat& seat, Charter charter);
  void vacate(Seat& seat);
  void note_absence(Rank first, int count, const std::string& explanation);

  void place_nodes();
  void form_job();
  void resume_job(Time now);
  void enter_formed_phase();
  StartFailure describe_timeout() const;
  void abandon(const StartFailure& failure);
  void broadcast(const FromMeeting& message);

  Reception reception_;
  std::vector<Seat> seats_;
  std::list<Claim> claims_;
  Time next_review_ = never;
  Phase phase_ = Phase::announcing;
  /// Empty until the nodes are placed, or a survivor has told of its job.
  std::optional<Seating> seating_;

  /// By launch rank, with incarnation 0 until the process enrols.
  std::vector<Member> members_;
  int enrolled_count_ = 0;
  /// A program that never joins may end when it likes, so an absence counts only once some process
  /// waits for the job.
  bool is_awaited_ = false;
  std::optional<StartFailure> absences_;
  Roster roster_;
};

}  // namespace relay::rendezvous
