// Whom a host's going would part: pure functions of the dead paths that the reports tell of. Every
// removal is judged by these. See journal/2444-one-judge-of-bridges.md.
#pragma once

#include <optional>
#include <string>

#include "membership/findings.hpp"

namespace relay {

/// Those that any end has reported, and those that this agent carries.
DeadLinks known_dead_paths(const Findings& known);

/// Set if two that are `staying` have a dead path which one of the `leavers` could bridge, and no
/// other that stays. Those that are `doubtful` may need a bridge, but are none.
std::optional<std::string> objection_to_parting(const AgentSet& leavers, const AgentSet& staying,
                                                const Findings& known,
                                                const AgentSet& doubtful = {});

/// As few as it can find of those that are `staying`, without which there is no such path. All must
/// have reported, since this goes only by the ends' own word.
AgentSet hosts_to_take_along(const AgentSet& leavers, const AgentSet& staying,
                             const Findings& known);

}  // namespace relay
