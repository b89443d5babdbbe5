#include "membership/bridges.hpp"

#include "os/text.hpp"

namespace relay {
namespace {

DeadLinks with_the_reported(DeadLinks dead, const Findings& known) {
  for (int agent = 0; agent < known.electorate.size(); ++agent)
    add_links(dead, agent, known.report_of(agent).detoured);
  return dead;
}

/// The dead paths among the `ends` that some of the `leavers` could bridge, and none of the
/// `thirds`. A detour has only one third.
DeadLinks paths_left_open(const DeadLinks& dead, const AgentSet& ends, const AgentSet& leavers,
                          const AgentSet& thirds) {
  DeadLinks open;
  for (const auto& [end, other_ends] : dead) {
    if (!ends.contains(end)) continue;
    const AgentSet near_leavers = leavers - other_ends;
    const AgentSet near_thirds = thirds - other_ends;
    for (const int other : other_ends.ranks()) {
      const AgentSet& out_of_reach = dead.at(other);
      if (ends.contains(other) && out_of_reach.includes(near_thirds) &&
          !out_of_reach.includes(near_leavers))
        open[end].insert(other);
    }
  }
  return open;
}

}  // namespace

DeadLinks known_dead_paths(const Findings& known) {
  return with_the_reported(known.carried, known);
}

std::optional<std::string> objection_to_parting(const AgentSet& leavers, const AgentSet& staying,
                                                const Findings& known, const AgentSet& doubtful) {
  const DeadLinks open =
      paths_left_open(known_dead_paths(known), staying, leavers, staying - doubtful);
  if (open.empty()) return std::nullopt;
  const auto name = [&](int agent) {
    const RankSet ranks = known.roster.shown_ranks(known.electorate.ranks_of(agent));
    return name_ranks(known.roster.shown(), ranks.ranks());
  };
  const auto& [end, other_ends] = *open.begin();
  return concat(name(end), " and ", name(other_ends.ranks().front()),
                " reach each other only through ",
                leavers.count() == 1 ? "this host" : "these hosts",
                ". Mend their path, or drain one of them first");
}

AgentSet hosts_to_take_along(const AgentSet& leavers, const AgentSet& staying,
                             const Findings& known) {
  const DeadLinks dead = with_the_reported({}, known);
  // Those that are taken along may be bridges too.
  for (AgentSet rest = staying;;) {
    AgentSet taken = staying - rest;
    const DeadLinks open = paths_left_open(dead, rest, leavers | taken, rest);
    if (open.empty()) return taken;
    rest = rest -
           ends_to_drop(open, known.reports, known.electorate, known.electorate.everyone() - rest);
  }
}

}  // namespace relay
