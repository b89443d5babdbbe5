#include "membership/slow_host_watch.hpp"

#include <algorithm>
#include <utility>

#include "os/text.hpp"

namespace relay {

void SlowHostWatch::hear_process(const Pace& pace, Time now) {
  std::optional<Pace> own = paces_.hear_process(pace, now);
  if (!own) return;
  own->would_drain = drains_if_slow_ && !drain_.objection_to_order({}, now);
  hear_pace(context_.mesh.self().id, std::move(*own), now);
}

void SlowHostWatch::hear_pace(AgentId from, Pace pace, Time now) {
  if (context_.membership->own_report().cause) return;
  if (context_.membership->self() != 0) {
    // None must pile up in front of one that is paused.
    if (from == context_.mesh.self().id && !context_.membership->status_of(0).is_jammed)
      context_.lineage.send(context_.electorate().id_of(0), std::move(pace), now);
    return;
  }
  const auto speaker = std::ranges::find_if(
      context_.processes, [](const auto& entry) { return entry.second.is_member(); });
  for (const SlowHost& slow :
       paces_.hear_host(from, std::move(pace), context_.electorate().size(), now)) {
    const RankSet& ranks =
        context_.electorate().ranks_of(context_.electorate().number_of(slow.agent).value());
    const Warning warning{concat("the host of ", name_ranks(context_.roster(), ranks.ranks()),
                                 " sets the job's pace: ", slow.evidence)};
    if (speaker != context_.processes.end()) context_.processes.tell({{speaker->first}, warning});
    if (!spare(context_.electorate().number_of(slow.agent).value())) continue;
    slow.agent == context_.mesh.self().id ? hear_too_slow(now)
                                          : context_.lineage.send(slow.agent, TooSlow{}, now);
    // Its own alarm would wait in its queues, which stay full for as long as the job runs.
    if (paces_.would_drain(slow.agent) && !is_a_hand_over_due()) {
      context_.processes.raise_alarm(
          {Reason::regrouping, concat("the host of ", name_ranks(context_.roster(), ranks.ranks()),
                                      " is slow, and hands over before it leaves")});
    }
  }
}

bool SlowHostWatch::is_a_hand_over_due() const {
  return context_.roster().begins_with_hand_over ||
         std::ranges::any_of(context_.membership->known().reports.all(), &Report::has_notice);
}

bool SlowHostWatch::spare(int agent) {
  AgentSet leaving = told_;
  leaving.insert(agent);
  for (const int other : context_.electorate().everyone().ranks()) {
    if (context_.membership->known().report_of(other).has_notice) leaving.insert(other);
  }
  // If host after host is the slowest, the cause is not in them.
  const int rest = context_.roster().size() - context_.electorate().ranks_of(leaving).count();
  if (2 * rest < context_.roster().launch_size) return false;
  told_.insert(agent);
  return true;
}

void SlowHostWatch::hear_too_slow(Time now) {
  // A drain that is called off must not be begun again and again.
  if (drains_if_slow_ && !drain_.order(now)) drains_if_slow_ = false;
  drain_.note_slowness();
}

}  // namespace relay
