#include "stats/pace_reading.hpp"

#include <algorithm>
#include <map>

#include "roster/shared_roster.hpp"

namespace relay::insight {
namespace {

std::uint64_t growth(std::uint64_t before, std::uint64_t after) {
  return after - std::min(before, after);
}

}  // namespace

template <typename AnyRoster>
Pace pace_between(const Reading& before, const Reading& after, const AnyRoster& roster, Rank rank) {
  if (before.generation != roster.generation || after.generation != roster.generation ||
      after.age <= before.age)
    return {};
  const Microseconds elapsed = after.age - before.age;
  const Microseconds running = growth(before.processor_time, after.processor_time);
  const Microseconds ready = running + growth(before.denied, after.denied);
  Pace own{.processes = 1,
           .elapsed_us = elapsed,
           .busy_us = std::min(elapsed, ready),
           .processor_us = running,
           .delivered = growth(before.counts.delivered, after.counts.delivered),
           .pushed = growth(before.counts.pushed, after.counts.pushed),
           .age_us = after.age,
           .delivered_ever = after.counts.delivered,
           .pushed_ever = after.counts.pushed};

  std::map<std::uint64_t, Transit> earlier;
  for (const Transit& transit : before.transits) earlier[transit.connection] = transit;
  for (const Transit& transit : after.transits) {
    if (transit.peer < 0 || transit.peer >= roster.size()) continue;
    const AgentId to = roster.members[transit.peer].agent;
    if (to == roster.members[rank].agent) continue;
    const Transit& then = earlier[transit.connection];
    own.carried_bytes += growth(then.bytes, transit.bytes);
    const Microseconds busy = std::min(elapsed, growth(then.time, transit.time));
    if (busy > 0) own.paths.push_back({to, static_cast<std::uint32_t>(1000 * busy / elapsed)});
  }
  Pace tidy;
  tidy.add(own);
  return tidy;
}

template Pace pace_between(const Reading&, const Reading&, const Roster&, Rank);
template Pace pace_between(const Reading&, const Reading&, const SharedRoster&, Rank);

}  // namespace relay::insight
