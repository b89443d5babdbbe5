#include "membership/decision_inquiry.hpp"

#include <utility>

namespace relay {

void DecisionInquiry::hear(int from, const PeerMessage::Body& message) {
  if (std::holds_alternative<NoDecision>(message)) answered_.insert(from);
  if (!std::holds_alternative<DecisionQuery>(message)) return;
  askers_.insert(from);
  to_answer_.insert(from);
}

void DecisionInquiry::answer(const std::optional<Ruling>& decision, Time now) {
  if (to_answer_.empty()) return;
  colleagues_.send(std::exchange(to_answer_, {}),
                   decision ? PeerMessage::Body{*decision} : PeerMessage::Body{NoDecision{}}, now);
}

void DecisionInquiry::repeat_to(int agent, Time now) {
  if (askers_.contains(agent)) to_answer_.insert(agent);
  if (asked_.contains(agent) && !answered_.contains(agent))
    colleagues_.send(agent, DecisionQuery{}, now);
}

bool DecisionInquiry::awaits_answers(const Ruling& accepted, Time now) {
  AgentSet side = known_.staying - accepted.named - known_.timed_out;
  if (!side.contains(known_.self) ||
      !known_.electorate.is_quorum(side, known_.left | accepted.named))
    return false;
  side.erase(known_.self);
  colleagues_.send(side - asked_, DecisionQuery{}, now);
  asked_.merge(side);
  return !answered_.includes(side);
}

}  // namespace relay
