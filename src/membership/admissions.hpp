// How the applicants of an agent without members get in: what such an outsider asks of the members'
// agents, and which outsiders one of those would admit.
#pragma once

#include <map>

#include "membership/agent_context.hpp"

namespace relay {

class Admissions {
 public:
  /// What it refers to must outlive this.
  explicit Admissions(const AgentContext& context) : context_(context) {}

  /// Any but an outsider's JoinRequest is ignored.
  void hear(AgentId from, const PeerMessage::Body& message, Time now);
  /// Sends that agent what it may have missed.
  void repeat_to(AgentId peer, Time now);
  /// The agent that saw it decided has told the others, but not the outsiders.
  void pass_on(const Succession& succession, Time now);
  void open_generation(Time now);
  /// Returns them.
  std::vector<AgentId> drop_absent_outsiders();
  /// Asks for seats if this agent is an outsider. Refuses the applicants if nobody is left to ask.
  void apply(Time now);
  Time deadline() const { return context_.membership ? back_off_due_.time() : request_due_; }
  /// Anywhere that answers.
  bool has_members_left() const;
  /// None is, but applicants here would have been members but for an interim. So this agent asks
  /// for the regroup in their place.
  bool regroups_for_applicants() const;

  // While this agent has members.

  /// Tells them whether a regroup would admit somebody who is not backing off.
  void announce_applicants(Time now);
  Succession outsiders() const;
  /// Whether any outsider has an applicant, even if it is still connecting with the others.
  bool is_any_outsider_waiting(bool counts_the_failed, Time now) const;

 private:
  struct BackOff {
    int failures = 0;
    Time until;
  };

  void introduce(AgentId outsider, Time now);

  AgentContext context_;
  /// What outsiders ask of this agent, and what it has asked as one.
  std::map<AgentId, JoinRequest> join_requests_;
  JoinRequest own_request_;
  /// Those that the last succession left outside with applicants, and that have yet to ask.
  std::map<AgentId, JoinRequest> about_to_ask_;
  /// By launch rank, for those that were lost on probation.
  std::map<Rank, BackOff> back_offs_;
  Deadline back_off_due_;
  std::uint64_t tidied_roster_ = 0;
  Time request_due_ = never;
};

}  // namespace relay
