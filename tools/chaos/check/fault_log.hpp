// The plain-text log of what was done to a job. One fault a line, in any order:
//
//   TIME kill WHO            crashed, on a host that still answers
//   TIME destroy WHO         the host went silent for good, and its records are not to be trusted
//   TIME stop WHO            until `continue WHO`
//   TIME kill-agent WHO      the agent of those processes died. Any that died with it need a `kill`
//   TIME stop-agent WHO      their agent, but not they, until `continue-agent WHO`
//   TIME cut WHO [WHO]       both ways, until `heal`. The second party defaults to everyone else
//   TIME mute WHO [WHO]      the same, but only what the first party sends is dropped
//   TIME heal                ends every cut and mute
//   TIME break               connections may be reset or damaged, until `heal`
//
// TIME is in seconds since 1970, or FROM..TO if it happened somewhere between the two. WHO lists
// launch ranks, ranges of them and host names, with commas: 0,4-7,delta. A comment starts with #.
#pragma once

#include <istream>
#include <map>
#include <string>
#include <vector>

#include "clock.hpp"
#include "ranks.hpp"

namespace chaos {

struct Fault {
  enum class Kind {
    kill,
    destroy,
    stop,
    resume,
    cut,
    mute,
    heal,
    breakage,
    kill_agent,
    stop_agent,
    resume_agent
  };

  Seconds earliest = 0;
  Seconds latest = 0;
  Kind kind = Kind::kill;
  /// Launch ranks.
  Ranks who;
  /// Empty for "everyone else".
  Ranks others;
};

using RanksByHost = std::map<std::string, Ranks>;

/// Throws std::runtime_error at a line that it can't understand.
std::vector<Fault> parse_fault_log(std::istream& log, const RanksByHost& hosts);

std::string to_line(const Fault& fault);

}  // namespace chaos
