// A node's agent, with its sockets: it takes its processes through start-up, and then carries
// messages between them and its core (membership/agent_core.hpp). It is part of `relay run`, and
// under any other launcher a process of its own (side_process.hpp). It starts no processes.
#pragma once

#include <deque>
#include <functional>

#include "agent/bridge.hpp"
#include "agent/paced_calls.hpp"
#include "agent/socket_network.hpp"
#include "bootstrap/entrance.hpp"
#include "bootstrap/rendezvous_client.hpp"
#include "bootstrap/rendezvous_server.hpp"
#include "bootstrap/rendezvous_watch.hpp"
#include "bootstrap/shared_ledger.hpp"
#include "membership/agent_core.hpp"
#include "os/lifeline.hpp"

namespace relay {

class Agent {
 public:
  struct Config {
    bootstrap::RendezvousClient::Config rendezvous;
    /// For the agent that hosts the rendezvous.
    std::optional<os::Socket> rendezvous_listener;
    /// Under another launcher: where processes call, and how many the job has.
    std::optional<os::Socket> local_listener;
    std::optional<int> job_size;
    /// Whether the process with that id is known to have the exit code 0.
    std::function<bool(int)> is_ending_with_zero;
    /// The serial of the ticket that the process with that id has inherited, if it is known.
    std::function<std::optional<int>(int)> serial_of_process;
    /// Whether a replacement is on its way, and has yet to join.
    std::function<bool()> expects_replacement;
    /// How long a regroup may take, beside the pauses that it waits for.
    Duration recovery_time{};
    /// Where other agents and joiners call it. Zero for any.
    std::uint16_t own_port = 0;
  };

  /// What is known of the program that a ticket went to, whatever wrapper it runs in.
  struct Program {
    bool has_joined = false;
    /// The last program to call with that ticket has not enrolled. An earlier one may have.
    bool has_called_in_vain = false;
    /// That is why it was turned away.
    bool has_another_build = false;
    /// It has joined, and has neither left nor ended.
    bool is_present = false;
    /// The rest is as in Conduct.
    int process_id = 0;
    bool has_unfinished_epoch = false;
    bool has_chosen_to_end = false;
    int exit_code = 0;
    bool has_seen_progress = false;
    bool is_drained = false;
    bool has_starved = false;
    /// As in RecoveryFlags.
    bool has_checkpoints = false;
    bool has_left_work_undone = false;
    int generation_after_loss = 0;
    int working_generation = 0;
    /// Its process id as it is seen from here, or zero.
    int caller = 0;
  };

  Agent(os::Poller& poller, Config config, Time now);
  ~Agent();

  /// Call after every wait on the poller.
  void step(Time now);
  Time deadline() const;

  const std::optional<bootstrap::Placement>& placement() const { return client_.placement(); }
  /// The latest that is known here, once the job has formed.
  const Roster* roster() const { return core_ ? core_->roster() : nullptr; }
  const std::optional<bootstrap::StartFailure>& failure() const { return client_.failure(); }
  /// Ends the start-up, and tells the processes why.
  void fail(const std::string& why) { client_.fail({why}); }

  // For `relay run`, once placed.

  /// Makes room for a process. Serials count up from 0.
  bootstrap::Ticket expect(Rank launch_rank, std::uint64_t node_key, bool is_applicant);
  int count_tickets() const { return static_cast<int>(guests_.size()); }
  Standing standing(int serial) const;
  Program program(int serial) const;
  /// What it started has ended. `how` is such as "exited with code 3".
  void note_exit(int serial, const std::string& how);

  /// Whether any process has come, and whether any is still there.
  bool has_had_processes() const { return !guests_.empty(); }
  bool has_processes() const;
  /// See AgentCore.
  bool is_needed() const {
    return roster() != nullptr && core_->is_needed(/*can_be_replaced=*/!is_side_process_);
  }
  bool is_a_bridge_without_members() const { return core_ && core_->is_a_bridge_without_members(); }
  bool has_members_left() const { return roster() != nullptr && core_->has_members_left(); }
  bool is_regroup_overdue(Time now) const {
    return core_ && core_->is_regroup_overdue(now - recovery_time_);
  }
  void give_notice(Time now) { core_->give_notice(now); }
  bool has_notice() const { return core_ && core_->drain().has_notice(); }
  /// Only while it has notice.
  const Drain& drain() const { return core_->drain(); }
  bool was_removed() const { return core_ && core_->was_removed(); }
  bool have_all_gone() const { return core_->have_all_gone(); }
  bool is_hung(int serial, Time now) const;
  /// It is hung, and not just because it was named lost: nobody would have it named.
  bool is_abandoned(int serial, Time now) const;
  /// Lets a leaver go that would wait for the farewell.
  void release_processes();
  /// Keep stepping until has_left(). If the job `ended_well`, no launcher may return to it here.
  void leave(bool ended_well, Time now);
  bool has_left() const { return roster() == nullptr || core_->has_left(); }
  /// Whether all that it has said as the rendezvous has reached the other hosts.
  bool is_flushed() const { return !server_ || server_->is_flushed(); }

 private:
  /// How far a process has got in start-up. The outcome is Enrolled or StartFailure.
  enum class Told { nothing, reached, ticket, outcome };

  struct Guest {
    /// Its incarnation is 0 until it enrols.
    Member member;
    bool is_applicant = false;
    Told told = Told::nothing;
    std::uint64_t cores_key = 0;
    std::unique_ptr<Channel> channel;
    /// Of rosters, kept open while the channel may have yet to send them.
    std::vector<std::shared_ptr<const os::Descriptor>> unsent_images;
    std::optional<SharedLedger> ledger;
    /// Of a process whose wrapper has closed the one that it should have inherited.
    std::optional<os::Lifeline> lifeline;
    bool has_gone = false;
    /// It no longer exists, and is in no generation.
    bool is_dead = false;
    bool has_called_in_vain = false;
    bool has_another_build = false;
    /// The id of the process that has enrolled, as it is seen from here, or zero.
    int caller = 0;
    std::optional<Duration> pause_limit;
    /// The last generation in which it asked for a regroup.
    std::optional<int> regrouped_from;
  };

  void join_the_mesh(Time now);
  int count_own_processes() const;
  long count_needed_descriptors(long agents) const;
  /// On this host, leaving out that for this agent's signed calls.
  int count_needed_ports() const;
  void follow_start_up(Time now);
  void watch_the_rendezvous(bootstrap::RendezvousClient::Outcome outcome);
  void call_the_others(Time now);
  void serve_detours();
  /// Whether a process here goes on with the job, or may yet ask to.
  bool may_carry_on() const;
  void answer_joiners(Time now);
  void take_calls(Time now);
  bool has_lost_its_start() const;
  void greet(Caller caller);
  /// Returns why not, if it can't be.
  /// How that program differs from the one that this agent knows, if it does.
  std::optional<std::string> how_it_differs(const std::string& command,
                                            const bootstrap::LoadedFiles& files) const;
  std::optional<std::string> enrol(Guest& guest, const bootstrap::Enrolment& enrolment,
                                   Channel& channel);
  bootstrap::Ticket ticket_for(int serial) const;
  void answer(int serial);
  void listen_to(Guest& guest, Time now, bool checks_life);
  bool has_exited_in_order(const Guest& guest) const;
  bool is_vacated() const;
  void deliver(const AgentCore::Notice& notice);

  os::Poller& poller_;
  const bool is_side_process_;
  const AgentId id_ = random_number();
  const std::uint16_t own_port_;
  const std::string socket_name_;
  std::optional<bootstrap::RendezvousServer> server_;
  bootstrap::RendezvousClient client_;
  /// Takes over from the client once the job has formed, for launchers that return.
  std::optional<bootstrap::RendezvousWatch> watch_;
  std::optional<bootstrap::Entrance> entrance_;
  std::optional<Reception> reception_;
  std::function<bool(int)> is_ending_with_zero_;
  std::function<std::optional<int>(int)> serial_of_process_;
  std::function<bool()> expects_replacement_;
  Duration recovery_time_;

  /// By serial.
  std::deque<Guest> guests_;
  std::unordered_map<std::uint64_t, Guest*> guest_of_;
  /// Yet to be sent to the rendezvous.
  std::optional<bootstrap::Enrolments> enrolments_;
  /// That of the first process to enrol. It binds replacements and spares too.
  std::optional<std::string> command_;
  /// So do these, which its own processes or the job's first ones have loaded.
  bootstrap::KnownFiles files_;
  /// The roster may come after that, and is then owed a farewell.
  bool is_leaving_ = false;
  Time next_retry_ = never;
  Time next_life_check_ = never;

  /// Once placed.
  std::optional<SocketNetwork> network_;
  std::optional<AgentCore> core_;
  /// For processes that have neighbours here, and peers elsewhere.
  std::optional<os::Descriptor> call_board_;
  /// From the directory to the roster.
  std::optional<PacedCalls> calls_;
  Bridge bridge_;
};

}  // namespace relay
