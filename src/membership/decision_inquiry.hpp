// Asks this agent's side whether any of it knows the ruling, before that side is refused a regroup.
//
// A decided ruling takes the named out of the quorum. So a side that has only accepted it looks
// like a minority, while the decision may lie with one of it that is paused.
// tests/model/refusal.pml has the rule.
#pragma once

#include "membership/colleagues.hpp"
#include "membership/findings.hpp"

namespace relay {

class DecisionInquiry {
 public:
  /// Both must outlive this.
  DecisionInquiry(const Findings& known, Colleagues& colleagues)
      : known_(known), colleagues_(colleagues) {}

  /// Any other message is ignored.
  void hear(int from, const PeerMessage::Body& message);
  /// Call once all that has arrived has been heard, since the decision may be among it.
  void answer(const std::optional<Ruling>& decision, Time now);
  void repeat_to(int agent, Time now);
  /// For an agent without a quorum or a decision, which has `accepted` that. Asks if need be.
  bool awaits_answers(const Ruling& accepted, Time now);

 private:
  const Findings& known_;
  Colleagues& colleagues_;
  AgentSet asked_;
  AgentSet answered_;
  AgentSet askers_;
  AgentSet to_answer_;
};

}  // namespace relay
