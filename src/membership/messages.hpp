// What agents say to each other, and to their own processes. Between agents, anything may be lost
// when a connection is replaced, or come twice: each message is the sender's whole state on its
// subject, and is sent again on a new connection.
#pragma once

#include <optional>
#include <string>
#include <tuple>
#include <variant>
#include <vector>

#include "membership/detour/messages.hpp"
#include "membership/paxos.hpp"
#include "roster/ledger.hpp"
#include "roster/order.hpp"
#include "roster/pace.hpp"
#include "roster/packed_roster.hpp"

namespace relay {

/// A message with nothing in it but its kind.
template <int Kind>
struct Signal {
  static auto fields(auto&) { return std::tuple{}; }
};

/// How a generation failed. Every epoch that is not done has failed.
struct Ruling {
  Verdict verdict;
  /// The agents that are lost with all their processes.
  AgentSet named;
  EpochByConveyor done;
  /// Those of the named that go on request, and did not get their timeout.
  AgentSet removed;
  /// These may not fit the job. They are not named, but must hand over and leave.
  AgentSet sent_away;

  bool operator==(const Ruling&) const = default;
  static auto fields(auto& self) {
    return std::tie(self.verdict, self.named, self.done, self.removed, self.sent_away);
  }
};

/// A process lacks what it needs, such as memory. It is lost if the job can do without it, and else
/// aborts it.
struct Shortage {
  /// For the loss, and for the abort.
  Cause cause;
  std::string message;

  bool operator==(const Shortage&) const = default;
  static auto fields(auto& self) { return std::tie(self.cause, self.message); }
};

/// To go on without all those agents before their timeout. See removals.hpp.
struct RemovalRequest {
  AgentSet agents;
  /// The detail of the cause, if it is granted.
  std::string why;
  /// They are only silent, which may be the fault of the one that asks.
  bool is_for_silence = false;
  /// Their links with the one that asks keep failing, and either end of each may go.
  bool is_for_either_end = false;

  bool operator==(const RemovalRequest&) const = default;
  static auto fields(auto& self) {
    return std::tie(self.agents, self.why, self.is_for_silence, self.is_for_either_end);
  }
};

/// See path_test.hpp.
enum class PathsTested : std::uint8_t { not_yet, some_in_trouble, all_direct };

/// All that one agent knows at first hand. It goes to every other whenever it has changed,
/// straight or through a leader.
struct Report {
  std::uint64_t version = 0;
  /// Set once it has halted its processes' ledgers.
  std::optional<Cause> cause;
  /// These two are final once it has halted or left, but for what leavers in `gone` add to `done`.
  EpochByConveyor done;
  EpochByConveyor possible;
  /// As in LedgerMemory::Row, by the process that knows most.
  EpochByConveyor complete;
  /// What all of its processes that left in good order knew to be done.
  std::optional<EpochByConveyor> done_by_leavers;
  /// The conveyors that all of those had made, as in LedgerMemory::Reading.
  EpochByConveyor made_by_leavers;

  /// Its own processes that have crashed or left.
  RankSet exited;
  /// Of those, the ones that left in good order, and not for being refused a regroup.
  RankSet left;
  /// Of those that left, the ones that called leave(). Only they may drop out without a list.
  RankSet withdrawn;
  /// Of those that exited, the ones that left in good order once they had a ruling.
  RankSet dismissed;
  /// One of those that exited had seen the failure, or aborted, and chose to end, not to regroup.
  bool has_quitter = false;
  /// The most epochs that any of them had begun, of those that exited within one.
  Epoch epochs_begun = 0;
  /// Processes anywhere that have passed the pause limit.
  RankSet expelled;
  /// Processes elsewhere whose hosts have refused every call to them for the timeout.
  RankSet refusing;
  /// Agents that it saw exit.
  AgentSet gone;
  /// Of those, the ones that said no farewell, and so have ended and have nothing more to say.
  AgentSet dead;
  /// Agents that have passed the pause limit; or itself, if it can't stay in the job.
  AgentSet given_up;
  /// Agents that have not answered it for the timeout. That is never taken back.
  AgentSet unreachable;
  /// Unlike those, these may be taken back.
  std::vector<RemovalRequest> requests;
  /// As in RecoveryFlags: by the member that knows best, and of all its members.
  int spare_nodes = 0;
  bool holds_nothing = false;
  /// The agents of its members' Partners. Only an end of a dead link tells, since reports that are
  /// alike travel as one. Empty if any agent may be among them.
  AgentSet partners;
  /// How many more of those its commits outlive, if it has told of them in an earlier generation.
  std::optional<int> spare_partners;
  /// Those to which it or its processes need a third. Only once any host has notice, or has failed.
  AgentSet detoured;
  /// The ends of its processes' dead links that most thirds can't reach either. It may be one
  /// itself.
  AgentSet cut_off;
  PathsTested paths_tested = PathsTested::not_yet;
  /// The most of any of its members.
  Misfit misfit = Misfit::nothing;
  /// Its processes whose misuse was their own deed, and no disagreement with another.
  RankSet erring;
  /// As in LocalProcess, and whether any other has made progress in this generation.
  RankSet untried;
  bool has_progressed = false;
  /// Of those that others find unreachable, the ones that do answer it.
  AgentSet vouched;
  /// Agents that fell silent well after those that it finds unreachable. No ruling waits for them.
  AgentSet silent_later;
  /// Some agent has been silent for a while, so `unreachable` may be about to grow.
  bool has_doubts = false;
  /// If so, only by agents that another has found unreachable already.
  bool doubts_only_the_accused = false;
  /// What its processes have been told, once it has found no quorum. Beside a paused majority, what
  /// they are about to be told.
  std::optional<Ruling> told;
  /// What it had voted for by then. That may have been decided, so its whole side is told that.
  std::optional<Ruling> voted;

  /// All its processes that are still there wait in regroup().
  bool is_ready = false;
  /// What they have said there.
  RegroupNews news;
  /// They would be, if enough had applied.
  bool awaits_replacements = false;
  /// Its spares and replacements.
  std::vector<Member> applicants;
  /// Its launcher is starting another, or is about to.
  bool expects_applicant = false;
  bool has_left = false;
  /// Another has gone for a deaf link with this one alone, and this one has a deaf link again.
  bool is_suspect = false;
  /// Its host is to leave, once its processes have handed over.
  bool has_notice = false;
  /// If so, it would rather stay than leave the job without a host.
  bool may_stay = false;
  /// An earlier ruling has sent it away.
  bool was_sent_away = false;
  /// Its processes that have a shortage, and what the first of them has said.
  RankSet starved;
  Shortage shortage;

  bool is_final() const { return cause || has_left; }
  bool operator==(const Report&) const = default;
  static auto fields(auto& self) {
    return std::tie(self.version, self.cause, self.done, self.possible, self.done_by_leavers,
                    self.exited, self.dismissed, self.expelled, self.gone, self.dead, self.given_up,
                    self.unreachable, self.vouched, self.has_doubts, self.doubts_only_the_accused,
                    self.told, self.is_ready, self.news, self.awaits_replacements, self.applicants,
                    self.has_left, self.made_by_leavers, self.has_quitter, self.epochs_begun,
                    self.is_suspect, self.left, self.withdrawn, self.expects_applicant,
                    self.has_notice, self.may_stay, self.starved, self.shortage, self.requests,
                    self.spare_nodes, self.holds_nothing, self.silent_later, self.voted,
                    self.complete, self.refusing, self.misfit, self.erring, self.partners,
                    self.detoured, self.was_sent_away, self.untried, self.has_progressed,
                    self.paths_tested, self.cut_off, self.spare_partners);
  }
};

/// A report for a leader to pass on.
struct Submission {
  Report report;

  static auto fields(auto& self) { return std::tie(self.report); }
};

/// The reports that a leader passes on.
struct Digest {
  struct Entry {
    /// All those that reported just this.
    AgentSet authors;
    Report report;

    static auto fields(auto& self) { return std::tie(self.authors, self.report); }
  };

  std::vector<Entry> entries;

  static auto fields(auto& self) { return std::tie(self.entries); }
};

/// To an author: every agent's kernel has that version of its report, but for those `missed`.
struct Receipt {
  std::uint64_t version = 0;
  AgentSet missed;

  static auto fields(auto& self) { return std::tie(self.version, self.missed); }
};

/// The last word of an agent that leaves in good order.
struct Farewell {
  Report report;
  Vote<Ruling> on_ruling;
  Vote<Succession> on_succession;
  /// It goes because it was named, or had no quorum. That must not give another side one.
  bool is_out = false;
  /// It may be the only one running that knows this, and its vote may no longer count.
  std::optional<Ruling> decision;
  /// Other leavers, for which it serves as a third until it hangs up. See farewell_forwarder.hpp.
  AgentSet stays_for{};

  static auto fields(auto& self) {
    return std::tie(self.report, self.on_ruling, self.on_succession, self.is_out, self.decision,
                    self.stays_for);
  }
};

/// From an agent that has no members, on behalf of its spares and replacements.
struct JoinRequest {
  std::vector<Member> applicants;
  /// The agents that it has both connections with, in ascending order.
  std::vector<AgentId> connected;

  bool operator==(const JoinRequest&) const = default;
  static auto fields(auto& self) { return std::tie(self.applicants, self.connected); }
};

/// In reply: the other agents that are asking, so that they too connect before they are admitted.
struct OtherApplicants {
  std::vector<AgentAddress> agents;

  static auto fields(auto& self) { return std::tie(self.agents); }
};

/// Which of an agent's processes are calling Relay.
struct Presence {
  struct Absence {
    Rank rank = 0;
    std::uint32_t milliseconds = 0;

    static auto fields(auto& self) { return std::tie(self.rank, self.milliseconds); }
  };

  bool is_any_waiting = false;
  std::vector<Absence> absences;

  static auto fields(auto& self) { return std::tie(self.is_any_waiting, self.absences); }
};

/// Has the peer's kernel acknowledge something, and the peer try its own connection.
using Ping = Signal<0>;
/// Says nothing but the sender's generation.
using Pong = Signal<1>;
using PresenceQuery = Signal<2>;
/// For a leaver that may have missed the acknowledgement, since that connection was reset.
using FarewellHeard = Signal<3>;

/// A ping that tells a paused peer from one that is running and can't get through.
struct RollCall {
  /// For how long the connection that the peer dialled has shown no life.
  std::uint64_t unheard_ms = 0;

  static auto fields(auto& self) { return std::tie(self.unheard_ms); }
};

/// The second kind answers so, and on the connection that the roll call came by.
struct HeldUp {
  bool has_timed_out = false;

  static auto fields(auto& self) { return std::tie(self.has_timed_out); }
};

/// Calls to that rank go unanswered. A process asks its agent why, and that asks the rank's, which
/// also passes the question on to the rank.
struct QueueQuery {
  Rank rank = 0;

  static auto fields(auto& self) { return std::tie(self.rank); }
};

/// The answer, which goes back the same way. A paused process's kernel ignores calls once its queue
/// of them is full, just as a firewall would.
struct QueueState {
  Rank rank = 0;
  bool is_full = false;
  /// How often the process has said QueueEmptied. It grows only while that runs, and is asked.
  std::uint64_t times_emptied = 0;
  /// What its ledger has, unless that is halted. See job/done_query.hpp.
  EpochByConveyor done{};
  /// The asker's agent adds this: the third of its own route to that rank's, or zero.
  AgentId third = 0;

  static auto fields(auto& self) {
    return std::tie(self.rank, self.is_full, self.times_emptied, self.done, self.third);
  }
};

/// To an agent whose host has been setting the pace.
using TooSlow = Signal<20>;

/// See decision_inquiry.hpp. One that knows the ruling answers with that.
using DecisionQuery = Signal<40>;
using NoDecision = Signal<41>;

/// To a leaver that stays for others: the sender reaches them all without it.
using ThirdNotNeeded = Signal<42>;

/// See path_test.hpp.
struct FullPacket {
  bool is_echo = false;
  std::string padding;

  static auto fields(auto& self) { return std::tie(self.is_echo, self.padding); }
};

/// Every connection opens with the dialler's AgentAddress. After that it carries these.
struct PeerMessage {
  /// A bare Ruling or Succession is a decision. A roster is for an agent that is far behind.
  using Body =
      std::variant<Ping, Pong, Report, Proposal<Ruling>, Vote<Ruling>, Ruling, Proposal<Succession>,
                   Vote<Succession>, Succession, Farewell, PackedRoster, JoinRequest,
                   OtherApplicants, PresenceQuery, Presence, RollCall, HeldUp, QueueQuery,
                   QueueState, FarewellHeard, Submission, Digest, Receipt, Pace, TooSlow, Parcel,
                   SightingQuery, Sightings, RelayRequest, RelayReceipt, DecisionQuery, NoDecision,
                   ForwardedFarewell, ThirdNotNeeded, CarriedLinks, FullPacket>;

  /// The generation that it is about.
  std::uint64_t roster_id = 0;
  int generation = 0;
  Body body;

  static auto fields(auto& self) { return std::tie(self.roster_id, self.generation, self.body); }
};

// From a process to its agent. All are about the last generation that it was given.

struct RegroupRequest {
  std::uint64_t replacement_wait_ms = 0;
  bool allow_minority = false;
  RegroupNews news;
  /// The wait ends once no agent expects an applicant.
  bool waits_only_for_expected = false;

  static auto fields(auto& self) {
    return std::tie(self.replacement_wait_ms, self.allow_minority, self.news,
                    self.waits_only_for_expected);
  }
};

/// A conveyor's link to that rank could not be made for the timeout.
struct DeadLink {
  Rank peer = 0;
  /// Its host has refused every call, which no pause explains.
  bool is_refused = false;
  /// Of the thirds that have failed, those that the calls reached, and the rest.
  int near_thirds = 0;
  int far_thirds = 0;

  static auto fields(auto& self) {
    return std::tie(self.peer, self.is_refused, self.near_thirds, self.far_thirds);
  }
};

/// A call to that rank has had no answer yet, and may become a DeadLink. This is said several times
/// a second for as long as it holds.
struct UnansweredCall {
  Rank peer = 0;

  static auto fields(auto& self) { return std::tie(self.peer); }
};

/// A link over UCX with that rank has carried nothing for the timeout, though its host answers.
/// This is said about once a second for as long as it holds.
struct SilentLink {
  Rank peer = 0;

  static auto fields(auto& self) { return std::tie(self.peer); }
};

struct Leave {
  /// The program has not called leave(): it is ending, or has let go of the job.
  bool is_implicit = false;

  static auto fields(auto& self) { return std::tie(self.is_implicit); }
};

/// Nobody took over as this generation began, so the process has stayed in spite of its notice.
struct FailedHandOver {
  std::string why;

  static auto fields(auto& self) { return std::tie(self.why); }
};

/// The ranks that hold copies or parity of this process's commits, or whose it holds, and itself.
/// Losses elsewhere can't combine with its own to take any of those along. Empty if that is
/// unknown.
struct Partners {
  RankSet ranks;

  static auto fields(auto& self) { return std::tie(self.ranks); }
};

/// Job::abort(). Unlike any other cause, it counts even after the ruling.
struct Abort {
  Cause cause;

  static auto fields(auto& self) { return std::tie(self.cause); }
};

/// The application has been told that the generation failed.
using FailureSeen = Signal<4>;
/// In reply to a QueueQuery: it has sent a challenge on every call that had reached it by then.
using QueueEmptied = Signal<9>;

/// A Cause raises the alarm.
using FromProcess = std::variant<Cause, DeadLink, RegroupRequest, Leave, FailureSeen, QueueQuery,
                                 SilentLink, QueueEmptied, UnansweredCall, Shortage, Order, Pace,
                                 FailedHandOver, Abort, Partners>;

// From an agent to one of its processes.

struct Leavers {
  EpochByConveyor done;
  EpochByConveyor done_by_all;
  EpochByConveyor made_by_all;

  bool operator==(const Leavers&) const = default;
  static auto fields(auto& self) { return std::tie(self.done, self.done_by_all, self.made_by_all); }
};

/// To a regroup, or to an applicant.
struct Refusal {
  std::string why;

  static auto fields(auto& self) { return std::tie(self.why); }
};

/// For the process's log.
struct Warning {
  std::string line;

  static auto fields(auto& self) { return std::tie(self.line); }
};

/// A roster is that of a new generation, with this process in it.
using ToProcess = std::variant<PackedRoster, Leavers, Ruling, Refusal, Warning, QueueState,
                               QueueQuery, OrderReply>;

/// The verdict as that rank gets it.
Verdict verdict_for(Rank rank, const Ruling& ruling);

}  // namespace relay
