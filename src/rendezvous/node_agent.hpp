// Serves the processes of one host: takes their enrolments to the meeting point, brings back the
// roster, and remembers what they report afterwards. It neither starts nor watches processes.
#pragma once

#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "link/reception.hpp"
#include "rendezvous/delegate.hpp"
#include "rendezvous/liaison.hpp"
#include "rendezvous/shared_roster.hpp"
#include "rendezvous/ticket.hpp"

namespace relay::rendezvous {

/// What the agent knows of one process.
struct Standing {
  /// Its incarnation is 0 until it enrols.
  Member member;
  /// A spare or a replacement that no regroup is known to have admitted.
  bool is_applicant = false;
  /// The latest that it has said it is in.
  int generation = 0;
  std::optional<int> failed_generation;

  bool has_failed() const { return failed_generation >= generation; }
};

class NodeAgent {
 public:
  NodeAgent(os::Poller& poller, const Delegate::Config& config, Time now);

  /// Call after every wait on the poller.
  void step(Time now);
  Time deadline() const;

  const std::optional<Placement>& placement() const { return delegate_.placement(); }
  /// The latest that is known here, once the job has formed.
  const std::optional<Roster>& roster() const { return roster_; }
  const std::optional<StartFailure>& failure() const { return delegate_.failure(); }

  /// Once placed: makes room for a process. Serials count up from 0.
  Ticket expect(Rank launch_rank, std::uint64_t node_key, bool is_applicant);
  const Standing& standing(int serial) const { return guests_[serial].standing; }
  /// Hears the process's last words. `how` is such as "exited with code 3".
  void note_exit(int serial, const std::string& how);
  /// The job ended well here.
  void say_farewell();

 private:
  struct Guest {
    Standing standing;
    std::unique_ptr<Channel> channel;
    bool is_answered = false;
    bool has_exited = false;
    /// Not once it has left, nor from a failure until it begins to regroup.
    bool is_carrying_on = true;
    /// Keeps the descriptor open until the answer has left.
    std::shared_ptr<const SharedRoster> roster_in_transit;
  };

  void open_reception();
  /// Returns the guest, if the caller is one.
  const Guest* greet(Caller caller);
  void answer(Guest& guest);
  void listen_to(Guest& guest);
  void note_regroup(Guest& guest, const Regrouped& report);
  void adopt(Roster roster);
  /// Null unless some process of this host is carrying on with the job.
  const Roster* running_roster() const;

  os::Poller& poller_;
  std::string secret_;
  Announcement node_;
  std::string socket_name_;
  Delegate delegate_;
  /// Takes over from the delegate once the job has formed.
  std::optional<Liaison> liaison_;
  std::optional<Reception> reception_;
  /// By serial.
  std::vector<Guest> guests_;
  Time next_retry_ = never;

  std::optional<Roster> roster_;
  std::shared_ptr<const SharedRoster> shared_roster_;
};

}  // namespace relay::rendezvous
