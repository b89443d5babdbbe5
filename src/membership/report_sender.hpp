// Gets this agent's report to all the others, in few messages.
//
// The report is submitted to a leader, which passes it on (report_forwarder.hpp). The author stays
// responsible until it has a receipt, and itself tells those that the leader missed. Without a
// receipt in time it turns to two deputies, and then to twice as many each time, until it comes to
// itself. So a paused leader only delays, and a slow one does not have everyone call everyone.
#pragma once

#include "membership/report_forwarder.hpp"

namespace relay {

class ReportSender {
 public:
  /// `report` is the latest that this agent has published. All three must outlive this.
  ReportSender(Colleagues& colleagues, ReportForwarder& forwarder, const Report& report)
      : colleagues_(colleagues), forwarder_(forwarder), report_(report) {}

  /// The report has a new version.
  void publish(Time now);
  /// From now on every report goes straight to all.
  void turn_to_broadcast(Time now);
  bool is_broadcasting() const { return is_broadcasting_; }
  /// Sends the report to any of those that may not have it, so that it precedes the next message.
  void share_with(const AgentSet& agents, Time now);
  /// Sends that to all, after the report.
  void broadcast(PeerMessage::Body message, Time now);
  /// After a new connection with that agent.
  void repeat_to(int agent, Time now);

  /// A digest has come from that agent.
  void note_leader(int agent, Time now);
  void hear(int from, const Receipt& receipt, Time now);
  void step(Time now);
  Time deadline() const;

  /// Whether a leader has seen that agent's kernel answer since this one raised the alarm.
  bool has_answered_a_leader(int agent) const { return answered_.contains(agent); }
  /// How much longer than a broadcast a report may take, while its author is running.
  Duration longest_detour() const;

 private:
  bool can_lead(int agent) const;
  std::optional<int> choose_leader() const;
  void submit(int how_many, Time now);
  Duration patience() const;

  Colleagues& colleagues_;
  ReportForwarder& forwarder_;
  const Report& report_;
  bool is_broadcasting_ = false;
  /// Those that have the latest version, or have it coming from this agent.
  AgentSet holders_;
  /// The first version that had a cause.
  std::optional<std::uint64_t> alarm_version_;
  AgentSet answered_;

  /// The highest agent that has passed on reports. The lower ones have let somebody down.
  std::optional<int> known_leader_;
  AgentSet passed_over_;
  /// Those that owe a receipt, since when, and when one of them last showed that it is at work.
  AgentSet asked_;
  Time asked_at_{};
  Time heard_at_{};
  /// How many to ask if those fail too.
  int next_count_ = 0;
  /// Those that a leader has missed, and that this agent has yet to tell.
  AgentSet missed_;
  /// Who gave the last receipt.
  std::optional<int> carrier_;
};

}  // namespace relay
