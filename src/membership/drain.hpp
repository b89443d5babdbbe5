// A host's notice to leave: when it fails the generation, and when the processes hand over.
// See journal/190-notice.md.
#pragma once

#include "membership/agent_context.hpp"

namespace relay {

class Drain {
 public:
  /// What it refers to must outlive this.
  explicit Drain(const AgentContext& context) : context_(context) {}

  void give_notice(Time now) { notice_at_ = std::min(notice_at_, now); }
  /// The same, if the job would go on. Otherwise returns why not.
  std::optional<std::string> order(Time now);
  bool has_notice() const { return notice_at_ != never; }

  /// While the agent has members.
  void step(Time now);
  Time deadline() const { return notice_due_; }
  void close_generation() { notice_due_ = never; }

 private:
  AgentContext context_;
  Time notice_at_ = never;
  /// When the notice is to fail this generation, until that time has come.
  Time notice_due_ = never;
};

}  // namespace relay
