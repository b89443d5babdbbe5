// An agent's connections with all the others, and the failure detector. No I/O of its own.
//
// Each agent of a pair dials the other, and writes only to the connection that it dialled. So the
// one that it accepted is always idle at its end, and the kernel's keepalive never stops or backs
// off there. The detector is one rule:
//
//   A peer answers while its kernel acknowledges on an authenticated connection. An orderly close
//   means that it has gone, unless it may be forged and the peer still takes calls. Anything else
//   is no answer: call again, and let the clock run.
//
// A paused agent's kernel still answers. One that can't be called for the timeout is unreachable
// too, since nothing could be agreed with it. So is one that takes calls, but no data on them.
//
// So a peer that answers and says nothing is either paused, or held up: running, with its own
// connection stalled. A roll call tells which. One that is held up says so on the connection that
// it accepted. Nothing else is written there, but a ping to one that may have died in a cut.
//
// Where the kernels and the path allow it, connections are signed. What the peer's kernel
// acknowledges on a call is then an answer too, so a paused peer outlasts the loss of its
// connections. Plain calls are made until a signed one has opened, and never after that.
#pragma once

#include <array>
#include <map>

#include "membership/messages.hpp"
#include "membership/network.hpp"

namespace relay {

struct PeerStatus {
  /// The path worked in both directions at this time, or later.
  Time answered_at{};
  /// Both connections are up.
  bool is_connected = false;
  /// It takes nothing on the connection that stands, but its kernel has taken another call.
  bool is_jammed = false;
  /// There is a working way to write to it, or it is jammed.
  bool is_callable = true;
  /// An answer is overdue, or there is no connection to write to.
  bool is_late = false;
  /// It is running, and what it has written has not got through.
  bool is_held_up = false;
  bool is_unreachable = false;
  /// Both connections have closed as at an exit, and a call is to show whether that was one.
  bool has_closed = false;
  bool is_gone = false;
  /// Its kernel has all that was sent, but for pings.
  bool is_told = false;
  /// What was sent before this time is with its kernel, or has a call waiting there.
  Time pending_since = never;
  /// Until then, the network may have been why nothing came from it.
  Time troubled_at{};
  /// What a round trip has lately taken, if that is more than on any fast network.
  Duration latency{};
};

class Mesh {
 public:
  struct Event {
    AgentId peer = 0;
    /// Nothing means that earlier messages to the peer may have been lost, and must be sent again.
    std::optional<PeerMessage> message;
  };

  Mesh(Network& network, AgentAddress self, Duration timeout);

  void set_timeout(Duration timeout);
  Duration timeout() const { return timeout_; }
  const AgentAddress& self() const { return self_; }

  /// Connects with that agent from now on, as it does with any that calls. The status lasts until
  /// the peer is forgotten.
  const PeerStatus& add(const AgentAddress& agent, Time now);
  /// Not while it is still leaving.
  void forget(AgentId peer);
  std::vector<AgentId> peers() const;
  const PeerStatus& status_of(AgentId peer) const { return peers_.at(peer).status; }
  const AgentAddress& address_of(AgentId peer) const { return peers_.at(peer).address; }

  /// Reads, calls and judges. `ping` is what to send to a silent peer.
  std::vector<Event> step(const wire::Bytes& ping, Time now);
  Time deadline() const { return deadline_; }
  /// If it can't be sent now, an Event says when to try again.
  void send(AgentId peer, const wire::Bytes& message, Time now);
  /// From now on a connection that works is not replaced by a signed one. A peer that has the
  /// farewell would take the reset for the hang-up, and end before this agent knew that it was
  /// told.
  void begin_to_leave() { is_leaving_ = true; }
  /// Whether its kernel has taken questions from that time on, and the peer has let them lie. To
  /// ask this is to have it found out.
  bool is_paused(AgentId peer, Time since, Time now);

 private:
  struct Call {
    std::unique_ptr<Connection> connection;
    Time made_at{};
    /// When some kernel was seen to have answered it.
    Time taken_at{};
    /// When it was first asked whether it carries data.
    Time tried_at = never;
    /// The same for awaits_trial(), and the answer.
    Time asked_at = never;
    bool has_carried_data = false;
  };

  struct Inquiry {
    Time since{};
    /// When the peer's kernel was seen to have something that was written since then.
    Time taken_at = never;
    bool is_ignored = false;
    /// The first answer of any kind.
    Time answered_at = never;
  };

  struct Peer {
    /// Without this, a step has nothing to do for the peer before `next_look`. Any message brings
    /// a step, and among a thousand peers most of the agent's time would go into visiting them.
    bool is_stirred = true;
    Time next_look{};
    AgentAddress address;
    PeerStatus status;
    std::unique_ptr<Connection> incoming;
    std::unique_ptr<Connection> outgoing;
    Time opened_at{};
    /// How many connections in a row have opened, and not carried their first messages.
    unsigned false_starts = 0;
    /// Takes the place of `outgoing` once it is open.
    Call call;
    /// One that was made again in haste, and may only be slow.
    Call earlier_call;
    Time next_call{};
    /// A signed call beside the plain ones, until one has opened and `signs` is set.
    Call trial;
    Time next_trial{};
    Duration trial_interval{};
    bool signs = false;
    /// When `incoming` was closed, if that may have been forged and nothing has disproved it.
    Time closed_at = never;
    /// When the last call that was refused had been made.
    Time refused_at{};
    Time callable_at{};
    /// The last answer, or later by the time for which this agent was paused and could not tell.
    Time silent_since{};
    /// The writes that are not known to be acknowledged, the first of them but for this agent's
    /// pauses, and the last that is.
    std::vector<Time> writes;
    Time unacknowledged_since = never;
    Time received_at{};
    /// The last answer before `writes` began to pile up.
    Time sound_at{};
    /// When an acknowledgement was last seen.
    Time moved_at{};
    Duration last_round_trip{};
    /// The last few, as far as there have been any.
    std::array<Duration, 3> round_trips{Duration::max(), Duration::max(), Duration::max()};
    /// The kernel probes `incoming` only from then on.
    Time accepted_at{};
    /// The end of this agent's last pause.
    Time woken_at{};
    /// `inbound_at`, if this agent woke to find no `incoming`, and has had no sign of life since.
    Time broken_since = never;
    /// Since then its kernel has taken calls, and no data on any connection.
    Time empty_since = never;
    /// That has lasted for the timeout.
    bool takes_no_data = false;
    Time heard_at{};
    /// The last sign of life on `incoming`, and what the peer says of that for `outgoing`.
    Time inbound_at{};
    Time unheard_since = never;
    std::optional<Inquiry> inquiry;
    /// When a ping was written to `incoming`, and whether a reset was the answer.
    Time challenged_at{};
    bool is_challenge_reset = false;
    Time roll_called_at{};
    Time held_up_since{};
    bool has_called_the_roll = false;
    bool is_probed_early = false;
    /// The last write probably took retries, and only another will end the kernel's back-off.
    bool is_backed_off = false;
    /// The peer has found its own connection dead for the timeout, and it has been told the same.
    bool has_timed_out = false;
    bool knows_of_timeout = false;
    /// How many of `writes` it takes for the peer to have all but the pings.
    std::size_t writes_to_tell = 0;
    /// The timeout draws near, so it is probed and called as often as can be.
    bool is_urgent = false;
    bool is_probed_often = false;
    Time next_probe{};
    bool is_full = false;
    bool has_missed_messages = false;

    Time seen_at() const { return std::max(heard_at, status.answered_at); }
  };

  void accept(Time now);
  void read(Peer& peer, std::vector<Event>& events, Duration pause, Time now);
  void keep_calling(Peer& peer, std::vector<Event>& events, Time now);
  void choose_packet_size(Peer& peer, Time now);
  /// Whether only a packet or the next look can bring any change, and a packet would stir it.
  bool put_to_rest(Peer& peer) const;
  void read_replies(Peer& peer, Time now);
  void review_calls(Peer& peer, Time now);
  void try_signing(Peer& peer, Time now);
  /// Whether the signed call may yet spare the plain one.
  bool awaits_trial(Peer& peer, Time now) const;
  bool take_scouts_turn(Time now);
  void check_close(Peer& peer, Time now);
  /// `incoming` was closed, and the ping that followed on `outgoing` is overdue.
  bool is_deaf_since_close(const Peer& peer, Time now) const;
  /// The signed call that is waiting with the peer's kernel, if any.
  const Call* signed_call(const Peer& peer, Time now) const;
  /// Its kernel answers on both connections, and only a peer that is not reading explains the rest.
  bool has_no_room(Peer& peer, Time now) const;
  void try_data(Peer& peer, Time now);
  void look(Peer& peer, const wire::Bytes& ping, Time now);
  /// Whether a probe has just been brought forward, and may spare a ping.
  bool probe_early(Peer& peer, bool is_ping_due, Time now) const;
  void note_answers(Peer& peer, Time now);
  void note_round_trip(Peer& peer, Duration round_trip) const;
  bool may_be_dead(const Peer& peer, Time now) const;
  bool is_stuck_for_the_timeout(const Peer& peer, Time now) const;
  void challenge(Peer& peer, Time now) const;
  /// And nothing has come of either connection since, but the answer to that.
  bool is_challenged(const Peer& peer) const;
  bool has_passed_challenge(const Peer& peer, Time now) const;
  bool has_failed_challenge(const Peer& peer, Time now) const;
  void inquire(Peer& peer, Time now);
  void call_the_roll(Peer& peer, Time now);
  void answer_the_roll(Peer& peer, Time now);
  /// How long an acknowledgement or a call may take before the peer counts as late.
  Duration allowance(const Peer& peer) const;
  /// While its own interface is down, the kernel gives up after 15 tries, however close together.
  Duration longest_back_off() const { return std::max<Duration>(timeout_ / 8, keepalive_); }
  /// How long a call may go without an answer.
  Duration patience(const Peer& peer) const { return 2 * keepalive_ + 2 * allowance(peer); }
  /// What a network that is always slow adds to the timeout, so that a cut which heals in time is
  /// seen to have healed.
  Duration time_to_mend(const Peer& peer) const;
  bool may_have_lost_probes(const Peer& peer, Time now) const;
  void judge(Peer& peer, Time now);
  void probe_now(Peer& peer, Time now) const;
  void look_soon(Peer& peer, Time now);
  void write(Peer& peer, const wire::Bytes& message, Time now);
  /// After a cut, TCP may wait as long again before it retries. A new connection is quicker, and is
  /// made as soon as there is a sign that the cut is over.
  bool needs_call(const Peer& peer, Time now) const;

  Network& network_;
  AgentAddress self_;
  Duration timeout_{};
  std::chrono::seconds keepalive_{};
  Duration least_allowance_{};
  std::map<AgentId, Peer> peers_;
  Time deadline_ = never;
  Time woken_at_{};
  /// Some peer's kernel has answered a signed call.
  bool has_signed_ = false;
  /// When the first signed call to some peer last opened.
  Time signed_at_{};
  Time next_scout_{};
  bool is_leaving_ = false;
};

}  // namespace relay
