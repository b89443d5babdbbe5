#include "membership/evictor.hpp"

#include <algorithm>
#include <utility>

#include "os/text.hpp"

namespace relay {

std::optional<std::string> Evictor::evict(const std::vector<AgentId>& ids, int spare_nodes) {
  AgentSet agents;
  for (const AgentId id : ids) {
    if (const std::optional<int> agent = context_.electorate().number_of(id)) agents.insert(*agent);
  }
  if (agents.empty()) return std::nullopt;
  if (agents.contains(context_.membership->self())) return "a host can't evict itself";
  if (auto objection =
          objection_to_losing(agents, *context_.membership, context_.roster(), spare_nodes))
    return objection;
  context_.membership->evict(agents);
  evicted_.insert(evicted_.end(), ids.begin(), ids.end());
  context_.processes.raise_alarm({Reason::lost, "was evicted"});
  return std::nullopt;
}

void Evictor::apply_short_timeout(Time now) {
  // Only one that is connected with all can tell how many are silent.
  if (context_.mesh.is_sparse() && !context_.mesh.hubs().contains(context_.membership->self()))
    return void(short_timeout_ = {});
  std::optional<Duration> limit;
  for (const auto& [incarnation, process] : context_.processes) {
    const Duration own =
        process.flags().has_checkpoints ? process.flags().short_timeout.load() : 0s;
    if (process.is_member()) limit = std::min(own, limit.value_or(own));
  }
  const AgentSet overdue =
      short_timeout_.review(*context_.membership, context_.roster(), limit.value_or(0s),
                            context_.processes.spare_nodes(), now);
  for (const int agent : overdue.ranks()) {
    if (context_.membership->lost().includes(context_.electorate().ranks_of(agent)) ||
        !context_.membership->complaints().drop_early(agent, limit.value(), now))
      continue;
    context_.processes.raise_alarm(
        {Reason::lost, concat("did not answer the network for ", to_seconds(limit.value()),
                              " s, and the job can recover without it")});
  }
}

void Evictor::close_generation() {
  for (const auto& [agent, time] : context_.membership->known().dropped_early)
    dropped_early_[context_.electorate().id_of(agent)] = time;
  short_timeout_ = {};
}

void Evictor::open_generation() {
  std::erase_if(dropped_early_, [&](const auto& entry) {
    return context_.electorate().number_of(entry.first).has_value();
  });
  // A succession may have overtaken the order. Nothing has been committed since it was judged.
  if (context_.membership) evict(std::exchange(evicted_, {}), RecoveryFlags::any_number);
}

}  // namespace relay
