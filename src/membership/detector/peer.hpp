// One peer of the mesh. This passes events between the parts that each keep some of its state, and
// sums them up in a PeerStatus.
#pragma once

#include <vector>

#include "membership/detector/calling.hpp"
#include "membership/detector/challenge.hpp"
#include "membership/detector/data_check.hpp"
#include "membership/detector/liveness.hpp"
#include "membership/detector/parting.hpp"
#include "membership/detector/pause_probe.hpp"
#include "membership/detector/watch.hpp"

namespace relay::detector {

struct Event {
  AgentId peer = 0;
  /// Nothing means that earlier messages to the peer may have been lost, and must be sent again.
  std::optional<PeerMessage> message;
};

class Peer {
 public:
  /// `context` must outlive this.
  Peer(Context& context, AgentAddress address, Time now);

  const AgentAddress& address() const { return address_; }
  const PeerStatus& status() const { return status_; }
  /// It has said farewell, and has yet to hang up.
  bool is_leaving() const { return status_.is_gone && path_.inbound.is_up(); }
  /// The two have agreed to hang up, and this is to be destroyed.
  bool has_parted() const { return has_parted_; }
  bool is_released() const { return is_released_; }
  /// Some kernel has taken a call to it, and nothing shows whose.
  bool is_only_ringing() const { return !status_.is_connected && path_.dialer.call().is_ringing(); }
  bool signs() const { return path_.signing.is_on(); }

  /// For one that has just been made, in place of a dormant member.
  void call_on_demand(bool signs, Time now);
  void set_tie(Tie tie, Time now);
  /// Whether some other agent is left that would know of its death.
  void set_has_a_watcher(bool has_one) { has_a_watcher_ = has_one; }
  /// As Mesh::release(). Returns whether that is news.
  bool release();
  void note_new_timeout();
  void accept(std::unique_ptr<Connection> connection, Time now);
  /// This step is late by `pause`.
  void step(const wire::Bytes& ping, Duration pause, std::vector<Event>& events, Time now);
  void send(const wire::Bytes& message, Time now);
  /// As Mesh::is_paused().
  bool is_paused(Time since, Time now);
  /// As Mesh::watch().
  void suspect(Time now);

 private:
  void read(Duration pause, std::vector<Event>& events, Time now);
  /// Returns whether the peer has gone by that.
  bool hear(PeerMessage message, std::vector<Event>& events, Time now);
  void read_replies(Time now);
  void discount(Duration pause, Time now);
  void check_close(Time now);
  /// Forgets all but the address, for a peer that has gone.
  void clear();
  bool await_stir();

  Calling calling(Time now);
  void take_over_call(Time now);
  void call_if_needed(Time now);
  /// The call that is waiting with some kernel, if that kernel's answers count as the peer's.
  const Call* trusted_call(Time now);
  Time last_answer() const { return std::max(status_.answered_at, watch_.presumed_answer()); }

  void look(const wire::Bytes& ping, Time now);
  void update_suspicion(Time overdue_at, Time now);
  void note_answers(Time now);
  void note_acknowledgement(Time waiting_since, Time now);
  void update_callable(Time overdue_at, Time now);
  /// Returns whether a probe has been brought forward instead.
  bool ping_if_due(const wire::Bytes& ping, Time ping_at, Time now);
  void probe_for_a_pause(Time now);
  void judge(Time now);
  void probe_calls(Time now);

  /// If it is resting.
  void rouse(Time now);
  void start_clocks(Time now);
  void watch_closely(Time until, Time now);
  void review_watch(Time now);
  bool is_troubled() const;
  bool may_part() const;

  void call_the_roll(Time now);
  void write(const wire::Bytes& message, Time now);
  void write_news(const wire::Bytes& message, Time now);
  void look_soon(Time now);

  /// Without this, a step has nothing to do for the peer before `next_look_`. Any message brings a
  /// step, and among a thousand peers most of the agent's time would go into visiting them.
  bool is_stirred_ = true;
  Time next_look_{};
  Context* context_;
  AgentAddress address_;
  PeerStatus status_;
  Path path_;
  /// When it was called on demand, until the first message has got through.
  Time demanded_at_ = never;
  Time one_way_since_ = never;
  bool has_a_watcher_ = true;
  bool is_released_ = false;
  bool has_parted_ = false;
  Watch watch_;
  Parting parting_;
  Liveness liveness_;
  CloseCheck close_check_;
  DataCheck data_check_;
  PauseProbe pause_probe_;
  Challenge challenge_;
  RollCaller roll_caller_;
  RollAnswerer roll_answerer_;
};

}  // namespace relay::detector
