// A process's side of start-up: it tells its launcher where it listens, and is told who else is in
// the job. Under any launcher but `relay run`, and in a group, a muster takes the launcher's part.
// With neither, the process is a job of one.
#pragma once

#include <cstdint>
#include <memory>
#include <mutex>
#include <optional>
#include <string>
#include <vector>

#include "link/channel.hpp"
#include "link/handshake.hpp"
#include "membership/roster.hpp"
#include "muster/muster.hpp"
#include "rendezvous/messages.hpp"
#include "rendezvous/shared_roster.hpp"
#include "rendezvous/ticket.hpp"

namespace relay {

struct Admission {
  Roster roster;
  /// This process is a spare or a replacement. It is not in the roster, which is the latest that
  /// the launcher knows, and must apply to those who are.
  bool must_apply = false;
};

class LauncherLink {
 public:
  /// Reads what the launcher put in the environment. In a muster it waits for the other processes,
  /// and throws StartupError if they do not come.
  explicit LauncherLink(const JobOptions& options = {},
                        const std::optional<Group>& group = std::nullopt);
  ~LauncherLink();

  /// The same in every process of this run of this job, and in no other.
  const Secret& secret() const;
  /// Where to listen, unless the user says otherwise. Numeric.
  const std::string& suggested_ip() const;
  /// How many of the job's processes share a core on this host, rounded up.
  int crowding() const;
  /// How many processes share this one's cores, on whichever emulated nodes.
  int core_sharers() const { return ticket_ ? ticket_->core_sharers : 1; }

  /// Waits until the job has formed. Throws StartupError if it does not. The launcher supplies the
  /// rest of this process's Member.
  Admission enrol(std::uint64_t incarnation, const std::string& ip, std::uint16_t port);
  /// This process's own entry, once it has enrolled.
  const Member& self() const;

  // These return within a moment even if the launcher is paused or gone. Any thread may call them.

  /// This process is now a member of that generation.
  void report_regroup(const Roster& roster);
  /// This process's generation has failed.
  void report_failure(int generation);
  /// Whether this process means to go on with the job: it does if it regroups, not if it leaves.
  void report_intent(bool is_carrying_on);

 private:
  rendezvous::Formed enrol_with_launcher(const rendezvous::Enrolment& enrolment);
  /// Nothing if the launcher was too busy to take the call.
  std::optional<rendezvous::FromAgent> call_launcher(const rendezvous::Enrolment& enrolment);
  void report(const rendezvous::ToAgent& message, std::optional<rendezvous::SharedRoster> roster);

  /// Only until the job has formed.
  std::unique_ptr<muster::Muster> muster_;
  std::optional<rendezvous::Ticket> ticket_;
  Secret secret_;
  std::string suggested_ip_;
  int crowding_ = 1;
  Member self_;

  std::mutex reporting_;
  os::Poller poller_;
  std::unique_ptr<Channel> channel_;
  std::vector<rendezvous::SharedRoster> rosters_in_transit_;
};

}  // namespace relay
