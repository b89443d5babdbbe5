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
  };

  RendezvousServer(os::Poller& poller, os::Socket listener, const Secret& secret,
                   Expecting expecting);

  /// Call after every wait on the poller.
  void step(Time now);
  Time deadline() const { return std::min(reception_.deadline(), next_review_); }
  os::Address address() const { return reception_.address(); }

  /// Keeps it for restarted launchers, if it is of a later generation than the one it has.
  void note_roster(const Roster& roster);
  /// The job ended well on this node, so the others must not look for this rendezvous again.
  void say_ended_well();
  /// Whether all that it has said has reached the other hosts.
  bool is_flushed() const;

 private:
  enum class Phase { announcing, enrolling, formed, abandoned };

  /// One for each agent: by node rank, or else in the order of calling.
  struct Seat {
    std::unique_ptr<Channel> channel;
    Announcement node;
    Placement placement;
    std::vector<Rank> ranks;
    std::optional<AgentAddress> address;
    bool is_connected = false;
    bool has_ended_well = false;
  };

  /// A launcher that has announced itself, and has no seat yet.
  struct Claim {
    std::unique_ptr<Channel> channel;
    Announcement node;
    Time arrival;
    bool has_probed = false;
  };

  void greet(Caller caller, Time now);
  /// Turns it away if not. Under another launcher there is no need: each job has a new secret.
  bool is_for_this_job(const Claim& claim);
  /// Returns false while it is not known whether the seat's holder is alive.
  bool settle(Claim& claim, Time now);
  std::optional<std::string> objection_to(const Announcement& node) const;
  void turn_away(const Claim& claim, const std::string& objection);
  void seat_newcomer(Claim claim);
  void seat_survivor(Claim claim);
  void serve(Seat& seat);
  /// Returns whether the message made sense.
  bool handle(Seat& seat, ToServer message);
  void note_arrival(Seat& seat, const Arrival& arrival);
  bool note_address(Seat& seat, const AgentAddress& address);
  bool enrol(const Seat& seat, std::vector<Member> members);
  bool note_descriptor(const Seat& seat, JobDescriptor descriptor);
  void vacate(Seat& seat);
  void note_absence(const std::vector<Rank>& ranks, const std::string& explanation);

  bool have_all_come() const;
  std::optional<StartFailure> objection_to_starting() const;
  void place_nodes();
  void form_job();
  void resume_job(Time now);
  void enter_formed_phase();
  StartFailure describe_timeout() const;
  void abandon(const StartFailure& failure);
  void broadcast(const FromServer& message);

  Reception reception_;
  /// Whether agents bring the ranks that another launcher has given.
  bool takes_arrivals_;
  JobIdentity identity_;
  /// Of the latest launcher of another job, for the error if this one's never come.
  std::string other_jobs_call_;
  std::vector<Seat> seats_;
  Directory directory_;
  std::list<Claim> claims_;
  Time next_review_ = never;
  Phase phase_ = Phase::announcing;
  /// Empty until the nodes are placed, or a survivor has told of its job.
  std::optional<RankLayout> layout_;

  /// By launch rank, with incarnation 0 until the process enrols, and no host until it arrives.
  std::vector<Member> members_;
  /// By launch rank, until the nodes are placed.
  std::vector<std::string> commands_;
  /// The first that an agent has enrolled, and its host.
  std::optional<std::pair<std::string, std::string>> enrolled_command_;
  int arrived_count_ = 0;
  int enrolled_count_ = 0;
  /// A program that never joins may end when it likes, so an absence counts only once some process
  /// waits for the job.
  bool is_awaited_ = false;
  std::optional<StartFailure> absences_;
  Roster roster_;
};

}  // namespace relay::bootstrap
