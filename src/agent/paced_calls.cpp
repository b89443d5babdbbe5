#include "agent/paced_calls.hpp"

#include <algorithm>

namespace relay {

PacedCalls::PacedCalls(const std::vector<AgentAddress>& directory, AgentId self)
    : to_call_(directory) {
  std::rotate(to_call_.begin(), std::ranges::find(to_call_, self, &AgentAddress::id),
              to_call_.end());
  std::erase_if(to_call_, [&](const AgentAddress& agent) { return agent.id == self; });
}

std::optional<std::vector<AgentId>> PacedCalls::step(const Call& call,
                                                     const IsConnected& is_connected, Time now) {
  std::erase_if(unanswered_, [&](const Unanswered& each) { return is_connected(each.peer); });
  const auto has_its_turn = [&](const Unanswered& each) { return now < each.turn_ends; };
  auto room = window - std::ranges::count_if(unanswered_, has_its_turn);
  for (; room > 0 && !to_call_.empty(); to_call_.pop_back()) {
    const AgentAddress& agent = to_call_.back();
    call(agent);
    // It may have called first.
    if (is_connected(agent.id)) continue;
    unanswered_.push_back({agent.id, now + turn});
    --room;
  }
  const auto oldest = std::ranges::find_if(unanswered_, has_its_turn);
  deadline_ = oldest == unanswered_.end() ? never : oldest->turn_ends;
  return deadline_ == never ? report(now) : std::nullopt;
}

std::optional<std::vector<AgentId>> PacedCalls::report(Time now) {
  // They only ever get fewer.
  if (reported_count_ == unanswered_.size()) return std::nullopt;
  if (!unanswered_.empty() && now < next_report_) {
    deadline_ = next_report_;
    return std::nullopt;
  }
  reported_count_ = unanswered_.size();
  next_report_ = now + turn;
  std::vector<AgentId> peers;
  peers.reserve(unanswered_.size());
  for (const Unanswered& each : unanswered_) peers.push_back(each.peer);
  return peers;
}

}  // namespace relay
