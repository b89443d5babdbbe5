// Finds out whether the retries of a stalled link have a fair chance, so that it is not taken for
// deaf, nor its hosts for faulty, when they have none. Its process then finds the peer's host late.
//
// They have none while either host is congested: links that are sending keep a short queue full,
// and one that has backed off may lose every retry. A deaf link soon brings the job to a stand, and
// is found then. And rare retries may all fall into cuts that are too short for the failure
// detector, so for those the peer is asked often enough to show such a cut.
#pragma once

#include <map>

#include "membership/agent_context.hpp"

namespace relay {

class PathChecks {
 public:
  explicit PathChecks(const AgentContext& context) : context_(context) {}

  void note_stall(AgentId peer, bool has_rare_retries, Time now);
  /// Any other message is ignored.
  void hear(AgentId from, const PeerMessage::Body& message, Time now);
  void step(Time now);
  Time deadline() const;

 private:
  struct Check {
    Time stalled_at{};
    bool has_rare_retries = false;
    Time next_query{};
  };

  bool is_congested(Time now) const;
  void excuse(AgentId peer, Time now);

  AgentContext context_;
  std::map<AgentId, Check> checks_;
};

}  // namespace relay
