// Who is to be in the next generation, as one agent would propose it.
#pragma once

#include "membership/deadline.hpp"
#include "membership/findings.hpp"

namespace relay {

/// What this agent's processes ask of a regroup.
struct Wishes {
  /// Whether they are all waiting for it. That is so too if none is left.
  bool is_ready = false;
  /// Until when they wait for replacements. Nothing if none is left.
  std::optional<Time> replacements_due;
  bool allow_minority = false;
  /// The applicants of agents that have no members, and the addresses of those agents.
  Succession outsiders;
  RegroupNews news;
  /// Until when some of them wait even for replacements that no agent expects.
  Time unexpected_due{};
  /// They do so for some time at all.
  bool awaits_any_replacement = false;
  /// The roster's bridges that are still there.
  std::vector<AgentId> bridges{};
};

/// The reports must be assessed. `ruling` is the decision, or else what this agent has told.
Succession draw_succession(const Findings& known, const Wishes& wishes, const Ruling& ruling,
                           bool is_minority);

/// Whether this agent's processes would go on with that, and wait for no more replacements. A host
/// with notice ends the wait, unless only a replacement could be its heir.
bool has_waited_enough(const Findings& known, const Wishes& wishes, const Succession& succession,
                       Deadline& deadline, Time now);

/// A host votes from its admission, before anything shows that it works. So those that hold the
/// state must be a quorum without the newcomers. The rest wait for the next commit or regroup,
/// as do those that keep failing. But a job without commits gets the replacements that it waits
/// for.
void limit_new_hosts(const Findings& known, Succession& succession,
                     bool awaits_any_replacement = false);

}  // namespace relay
