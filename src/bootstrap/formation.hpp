// How the rendezvous makes a job of the agents in its seats. It gives each node its ranks, gathers
// the processes' addresses and hands back the roster. It gives up only when an agent says that it
// has waited enough, but with a least number of nodes it may go on without a few before that.
#pragma once

#include <memory>
#include <optional>
#include <string>
#include <unordered_map>
#include <utility>
#include <vector>

#include "bootstrap/host_selection.hpp"
#include "bootstrap/messages.hpp"
#include "bootstrap/paced_broadcast.hpp"
#include "channel/channel.hpp"

namespace relay::bootstrap {

/// One for each agent: by node rank, or else in the order of calling.
struct Seat {
  std::unique_ptr<Channel> channel;
  Announcement node;
  Placement placement;
  std::vector<Rank> ranks;
  std::optional<AgentAddress> address;
  /// By seat. Nothing until its agent has called all the others.
  std::optional<AgentSet> unreached;
  std::size_t enrolled_count = 0;
  /// Those whose programs have yet to be compared with the job's, without their members.
  std::vector<Enrolments> uncompared;
  /// Why it is no part of generation 0, once that is certain.
  std::optional<Trouble> trouble;
  bool has_ended_well = false;
  /// The broadcast that is under way has yet to come to it. One that takes the seat is owed
  /// nothing.
  bool is_owed_a_message = false;
  /// Since the announcement. After a new call, the first `repeated` are those once more.
  std::size_t messages_heard = 0;
  std::size_t repeated = 0;
  /// Its channel has broken, and it is vacated then.
  Time kept_until = never;

  /// Its host's kernel has all that it was sent, or it has gone.
  bool is_served() const {
    return !channel || (channel->is_flushed() && channel->socket().is_acknowledged());
  }
};

void broadcast(std::vector<Seat>& seats, const FromServer& message);
/// Where that seat's agent has reached the rendezvous, unless it came by loopback.
void note_server_ip(const Seat& seat, RankLayout& layout);

class Formation {
 public:
  enum class Phase { announcing, enrolling, formed, abandoned };

  /// As in RendezvousServer::Expecting. `seats` must outlive this.
  Formation(std::vector<Seat>& seats, int job_size, int min_nodes, Duration startup_timeout);

  /// Returns whether the message made sense.
  bool hear(Seat& seat, ToServer message);
  void note_gone(Seat& seat);
  /// A sentence for the error, if this job's launchers never come.
  void note_other_job(std::string call) { other_jobs_call_ = std::move(call); }
  /// Also once it has formed, until has_told_all().
  void step(Time now);
  Time deadline() const;
  bool has_told_all() const { return !broadcast_ || broadcast_->is_done(); }

  Phase phase() const { return phase_; }
  /// Once it has gone out.
  const std::optional<Directory>& directory() const { return directory_; }
  // Once it has formed.
  const RankLayout& layout() const { return layout_; }
  Roster take_roster() { return std::move(roster_); }
  const std::string& shortfall() const { return shortfall_; }

 private:
  void note_arrival(Seat& seat, const Arrival& arrival);
  bool note_address(Seat& seat, const AgentAddress& address);
  bool note_unreached(Seat& seat, const std::vector<AgentId>& agents);
  std::optional<std::string> objection_to_program(const Seat& seat,
                                                  const Enrolments& enrolments) const;
  void compare_programs(Seat& seat);
  bool enrol(Seat& seat, std::vector<Member> members);
  void note_absence(Seat& seat, Trouble trouble, const std::vector<Rank>& ranks,
                    const std::string& explanation);

  void advance(Time now);
  /// Each takes the next step of start-up, once all are ready for it or the rest have had their
  /// time.
  void await_announcements(Time now);
  void await_addresses(Time now);
  void await_connections(Time now);
  bool is_look_due(Time now);
  bool is_last_call_over(const LeftOut& left_out, Time now);
  std::vector<Candidate> candidates() const;
  /// Those that are out for good, and those that have not come or are not `ready`.
  LeftOut laggards(bool (*is_ready)(const Seat&) = nullptr) const;
  /// Whether the job may start without them.
  bool can_spare(const LeftOut& left_out) const;
  bool have_all_come() const;
  std::optional<StartFailure> objection_to_starting() const;
  void place_nodes();
  void form_job(const LeftOut& left_out);
  /// To those without trouble, from the end of this step on.
  void begin_broadcast(const FromServer& message);
  void tell_left_out(int node, const std::vector<Candidate>& hosts);
  /// Adds why the job does not start without them either.
  void abandon_for_lack_of(const LeftOut& left_out, StartFailure failure);
  StartFailure describe_absent() const;
  StartFailure describe_timeout(const LeftOut& left_out) const;
  void abandon(const StartFailure& failure);

  std::vector<Seat>& seats_;
  /// Whether agents bring the ranks that another launcher has given.
  bool takes_arrivals_;
  int min_nodes_;
  Duration patience_;
  Phase phase_ = Phase::announcing;
  std::string other_jobs_call_;
  std::optional<Directory> directory_;
  /// Those of the directory, once that has gone out.
  std::unordered_map<AgentId, int> seat_of_agent_;
  LastCall last_call_{patience_};
  Time next_look_{};
  /// Some agent's start-up timeout has passed, in this round.
  bool is_time_up_ = false;
  std::string shortfall_;

  /// By launch rank, with incarnation 0 until the process enrols, and no host until it arrives.
  std::vector<Member> members_;
  /// By launch rank, until the nodes are placed.
  std::vector<std::string> commands_;
  /// The first that an agent has enrolled, and its host.
  std::optional<std::pair<std::string, std::string>> enrolled_command_;
  KnownFiles files_;
  std::optional<std::uint32_t> pause_limit_ms_;
  int arrived_count_ = 0;
  /// A program that never joins may end when it likes, so an absence counts only once some process
  /// waits for the job.
  bool is_awaited_ = false;
  std::optional<StartFailure> absences_;
  RankLayout layout_;
  Roster roster_;
  std::optional<PacedBroadcast> broadcast_;
};

}  // namespace relay::bootstrap
