#include "membership/leaving.hpp"

#include <algorithm>

namespace relay {

void Leaving::note_unmet_members() {
  for (const AgentAddress& agent : context_.roster().agents) {
    if (!context_.mesh.has_met(agent.id)) unmet_.insert(agent.id);
  }
}

void Leaving::begin(Time now) {
  if (farewell_) return;
  for (const auto& [incarnation, process] : context_.processes)
    context_.processes.note_exit(incarnation);
  if (context_.membership && !context_.membership->own_report().cause)
    context_.processes.read_ledgers();
  farewell_ = context_.membership ? context_.membership->farewell() : Farewell{};
  forwarder_.begin(*farewell_, now);
  context_.mesh.begin_to_leave(context_.lineage.encode(*farewell_));
  for (const AgentId peer : context_.mesh.peers()) say_farewell(peer, now);
}

void Leaving::step(Time now) {
  if (!farewell_) return;
  context_.processes.refuse_applicants("this node has left the job, as all its members have");
  forwarder_.step(now);
}

void Leaving::repeat_to(AgentId peer, Time now) {
  if (!farewell_) return;
  // This agent may be the last that could tell it the ruling.
  if (context_.membership && context_.membership->decision())
    context_.lineage.send(peer, *context_.membership->decision(), now);
  forwarder_.repeat_to(peer, now);
  say_farewell(peer, now);
}

void Leaving::say_farewell(AgentId peer, Time now) {
  if (context_.mesh.status_of(peer).is_gone) return;
  // One that is behind would take it for a lost vote. One that is no member may be far behind.
  if (context_.lineage.succession())
    context_.lineage.bring_up_to_date(peer,
                                      context_.electorate().number_of(peer)
                                          ? context_.roster().previous_id
                                          : context_.roster().id,
                                      now);
  context_.lineage.send(peer, *farewell_, now);
}

bool Leaving::is_over(const std::map<AgentId, Time>& dropped_early) const {
  const auto is_done_with = [&](AgentId peer) {
    const PeerStatus& status = context_.mesh.status_of(peer);
    // The job did not wait out its silence, and so neither does the farewell.
    if (dropped_early.contains(peer) &&
        (status.is_late || status.answered_at < dropped_early.at(peer)))
      return true;
    if (unmet_.contains(peer) && !status.is_connected && !context_.electorate().number_of(peer))
      return true;
    return status.is_told || status.has_closed || status.is_absent();
  };
  return farewell_ && forwarder_.is_over() &&
         std::ranges::all_of(context_.mesh.peers(), is_done_with);
}

}  // namespace relay
