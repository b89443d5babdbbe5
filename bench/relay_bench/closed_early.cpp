#include "relay_bench/closed_early.hpp"

#include <utility>
#include <variant>
#include <vector>

#include "relay_bench/run_steps.hpp"

namespace bench {
namespace {

using Item = Update<16>;

/// What one epoch's pushes were. It is also the traffic pattern with which they are replayed.
struct Burst {
  KeyStream keys;
  relay::Rank target;

  relay::Rank owner(std::uint64_t /*key*/) const { return target; }
};

/// Returns the part that was accepted.
Burst push_until_refused(relay::Conveyor<Item>& conveyor, Burst offered) {
  KeyStream left = offered.keys;
  while (!left.empty() && conveyor.push(offered.target, Item::from_key(left.front()))) left.pop();
  return {offered.keys.take(offered.keys.size() - left.size()), offered.target};
}

Tally close_and_pull(relay::Conveyor<Item>& conveyor, TableWork& work) {
  Tally pulled;
  while (still_working(conveyor, true)) {
    while (auto arrival = conveyor.pull()) {
      pulled.note(arrival->item.key());
      work.apply(arrival->item.key(), arrival->item.value());
    }
  }
  return pulled;
}

}  // namespace

TimedRun run_closed_early(const relay::Job& job, const Settings& settings,
                          std::optional<std::uint64_t>& seed) {
  const AnyPattern pattern = make_pattern(settings.pattern, job.size());
  const auto owner_of = [&](std::uint64_t key) {
    return std::visit([key](const auto& chosen) { return chosen.owner(key); }, pattern);
  };
  TableWork work;
  relay::Conveyor<Item> conveyor{job, settings.conveyor};
  agree_on_seed(conveyor, settings, seed);
  KeyStream keys{*seed, job.rank(), settings.items * settings.epochs};

  TimedRun result;
  std::vector<Burst> accepted;
  Progress progress{job.rank() == 0, settings.items, settings.epochs};
  time_epochs(conveyor, settings, progress, result, [&] {
    const KeyStream offered = keys.take(settings.items);
    conveyor.begin();
    accepted.push_back(push_until_refused(conveyor, {offered, owner_of(offered.front())}));
    progress.update(0);
    return close_and_pull(conveyor, work);
  });
  wait_for_the_others(conveyor, result.got);

  result.got.checksum = work.checksum();
  Expectations expectations{job.rank(), job.size(), /*check_order=*/false};
  for (const Burst& burst : accepted) {
    result.withheld += settings.items - burst.keys.size();
    replay_in_parts(job, burst.keys,
                    [&](KeyStream part) { expectations.replay<Item, TableWork>(part, burst); });
  }
  result.sent = std::move(expectations).finish();
  return result;
}

}  // namespace bench
