#include "membership/third_release.hpp"

#include <utility>

namespace relay {

void ThirdRelease::note_pong(AgentId from) {
  if (context_.mesh.is_direct(from)) unheard_.erase(from);
}

void ThirdRelease::hear(AgentId from, const PeerMessage& message, Time now) {
  const auto* const farewell = std::get_if<Farewell>(&message.body);
  if (farewell == nullptr || farewell->stays_for.empty() || !context_.membership) return;
  // One of an older generation comes too late for any quorum to hang on it.
  if (message.roster_id == context_.roster().id) {
    const AgentSet& leavers = farewell->stays_for;
    if (!leavers.fits(context_.electorate().size()) ||
        leavers.contains(context_.membership->self()))
      return;
    for (const int agent : leavers.ranks()) {
      const AgentId leaver = context_.electorate().id_of(agent);
      if (!asked_.insert(leaver).second) continue;
      unheard_.insert(leaver);
      context_.lineage.send(leaver, Ping{}, now);
    }
  }
  thirds_.insert(from);
}

void ThirdRelease::step(Time now) {
  std::erase_if(unheard_, [&](AgentId leaver) {
    return context_.mesh.status_of(leaver).is_absent() || !context_.electorate().number_of(leaver);
  });
  if (!unheard_.empty()) return;
  for (const AgentId third : std::exchange(thirds_, {}))
    context_.mesh.send_to_the_gone(third, context_.lineage.encode(ThirdNotNeeded{}), now);
}

}  // namespace relay
