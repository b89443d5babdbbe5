// A process's side of start-up: it finds its agent, or starts one, and enrols. A job of one that
// has no launcher has no agent.
#pragma once

#include <memory>
#include <optional>

#include "agent/call_board.hpp"
#include "bootstrap/invitation.hpp"
#include "bootstrap/messages.hpp"
#include "bootstrap/shared_ledger.hpp"
#include "channel/channel.hpp"
#include "relay/base/options.hpp"
#include "roster/timeouts.hpp"

namespace relay {

/// What the control thread takes over.
struct AgentConnection {
  /// In no poller. Null in a job of one.
  std::unique_ptr<Channel> channel;
  /// The agent ends with its last process, which must give it time to say farewell.
  bool is_side_process = false;
  std::optional<CallBoard> call_board{};
};

class AgentClient {
 public:
  /// Under any launcher but `relay run`, and in a group, it waits until all the processes have
  /// come. Throws StartupError if they do not.
  explicit AgentClient(const JobOptions& options = {},
                       const std::optional<Group>& group = std::nullopt);

  /// The same in every process of this run of this job, and in no other.
  Secret secret() const { return Secret{ticket_.secret}.narrowed(ticket_.run_id); }
  /// Random, and 0 without an agent.
  std::uint64_t run_id() const { return ticket_.run_id; }
  Rank launch_rank() const { return ticket_.launch_rank; }
  /// Where to listen, unless the user says otherwise. Numeric.
  const std::string& suggested_ip() const { return ticket_.suggested_ip; }
  /// How many of the job's processes share a core on this host, rounded up.
  int crowding() const;
  /// How many processes share this one's cores, on whichever emulated nodes.
  int core_sharers() const { return ticket_.core_sharers; }
  /// Whether the agent is a `relay run`. Only until release().
  bool is_launcher() const { return channel_ && !is_side_process_; }

  /// Waits until the job has formed. Throws StartupError if it does not.
  bootstrap::Enrolled enrol(std::uint64_t incarnation, const std::string& ip, std::uint16_t port,
                            const Timeouts& timeouts, const SharedLedger& ledger);
  AgentConnection release();

 private:
  void arrive(Rank rank, int job_size, bootstrap::Courier& courier, const JobOptions& options);
  bootstrap::Invitation host_rendezvous(int job_size, bootstrap::Courier& courier,
                                        const JobOptions& options);
  /// Nothing at the deadline, or if the channel closes. A StartFailure is thrown.
  template <typename Answer>
  std::optional<Answer> await(Time deadline);
  [[noreturn]] void throw_about_agent(const char* trouble) const;

  bootstrap::Ticket ticket_;
  bool is_side_process_ = false;
  /// As in Arrival.
  std::string command_;
  /// Zero in a group, which keeps its ranks and so needs them all.
  int min_nodes_ = 0;
  os::Poller poller_;
  std::unique_ptr<Channel> channel_;
  std::optional<CallBoard> call_board_;
};

}  // namespace relay
