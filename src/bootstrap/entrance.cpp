#include "bootstrap/entrance.hpp"

#include <algorithm>

#include "os/sweep.hpp"

namespace relay::bootstrap {
namespace {

constexpr Duration time_to_take_the_answer = 120s;
/// For each node that the job has started without, in case its share was guessed too small.
constexpr int ranks_in_reserve = 512;

/// Those of the reserves come after the launch's, and before those of new node ranks.
std::int64_t first_rank_after_reserves(const RankLayout& layout, int node_count) {
  const auto guesses = std::count_if(layout.shares.begin(), layout.shares.begin() + node_count,
                                     [](const RankLayout::Share& share) { return share.is_guess; });
  return layout.count_ranks() + guesses * ranks_in_reserve;
}

/// For a node whose size the layout does not know.
std::variant<Placement, std::string> place_at(std::int64_t first_rank, Placement placement,
                                              const Announcement& node) {
  if (first_rank + node.process_count > max_processes)
    return concat("--node-rank ", node.node_rank, " is too high");
  placement.is_late = true;
  placement.first_rank = static_cast<Rank>(first_rank);
  placement.core_sharers = node.process_count;
  placement.ports_on_host = node.process_count + node.spare_count + 2;
  return placement;
}

std::variant<Placement, std::string> place_again(const RankLayout& layout,
                                                 const Announcement& node) {
  const RankLayout::Share& share = layout.shares[node.node_rank];
  Placement placement = layout.placements()[node.node_rank];
  placement.is_late = true;
  if (share.is_guess && node.process_count <= share.process_count)
    return place_at(placement.first_rank, placement, node);
  if (share.is_guess && node.process_count <= ranks_in_reserve)
    return place_at(first_rank_after_reserves(layout, node.node_rank), placement, node);
  if (node.process_count == share.process_count && node.spare_count == share.spare_count)
    return placement;
  return concat("the job is running, and node rank ", node.node_rank,
                share.is_guess ? " has a place in it with -n " : " joined it with -n ",
                share.process_count, " --spares ", share.spare_count,
                ". Give the same, or --join with a new --node-rank");
}

}  // namespace

std::variant<Placement, std::string> place_joiner(const RankLayout& layout,
                                                  const Announcement& node) {
  const auto node_count = static_cast<int>(layout.shares.size());
  if (node.node_count != node_count)
    return concat("the job was started with --nodes ", node_count, ". Give the same");
  if (node.node_rank < node_count) return place_again(layout, node);

  const int widest =
      std::ranges::max(layout.shares, {}, &RankLayout::Share::process_count).process_count;
  if (node.process_count > widest || node.spare_count > 0)
    return concat("a new host can have at most -n ", widest,
                  ", and no spares. Start several launchers on a larger one");
  const std::int64_t first_rank = first_rank_after_reserves(layout, node_count) +
                                  std::int64_t{node.node_rank - node_count} * widest;
  return place_at(first_rank, layout.placements().front(), node);
}

void Entrance::answer(Caller caller, const Roster& roster, Time now) {
  const auto message = wire::decode<ToServer>(caller.introduction);
  const Announcement* const node = message ? std::get_if<Announcement>(&*message) : nullptr;
  if (node == nullptr || !node->is_joining || node->node_rank < 0 ||
      !node->share().is_well_formed() || !layout_.is_well_formed())
    return;
  const auto tell = [&](const FromServer& answer) { caller.channel->send(wire::encode(answer)); };
  const std::variant<Placement, std::string> outcome = judge(*node);
  if (const auto* const placement = std::get_if<Placement>(&outcome)) {
    tell(*placement);
    tell(JobDescriptor{layout_, PackedRoster{roster}});
  } else {
    tell(StartFailure{std::get<std::string>(outcome)});
  }
  joiners_.push_back({std::move(caller.channel), now});
}

void Entrance::step(Time now) {
  sweep(joiners_, [&](Joiner& joiner) {
    while (joiner.channel->receive()) continue;
    return joiner.channel->is_closed() || now > joiner.answered_at + time_to_take_the_answer;
  });
}

std::variant<Placement, std::string> Entrance::judge(const Announcement& node) const {
  if (node.identity.name != identity_.name)
    return "the job at that address has another name. Give its --name or RELAY_JOB_NAME";
  if (node.identity.command != identity_.command)
    return concat("the job has another command than this launcher. ", advice_on_commands);
  return place_joiner(layout_, node);
}

}  // namespace relay::bootstrap
