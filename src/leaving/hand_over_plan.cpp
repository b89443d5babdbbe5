#include "leaving/hand_over_plan.hpp"

#include <algorithm>
#include <set>
#include <utility>

namespace relay::state {
namespace {

/// By rank. Processes share their machine's memory, so all decline with one, if that leaves any.
std::vector<bool> find_heirs(std::span<const Holdings> by_rank, std::span<const int> node_of_rank) {
  std::set<int> staying_nodes;
  std::set<int> full_nodes;
  for (std::size_t rank = 0; rank < by_rank.size(); ++rank) {
    if (by_rank[rank].report.is_leaving) continue;
    staying_nodes.insert(node_of_rank[rank]);
    if (by_rank[rank].has_no_room) full_nodes.insert(node_of_rank[rank]);
  }
  if (full_nodes == staying_nodes) full_nodes.clear();
  std::vector<bool> is_heir(by_rank.size());
  for (std::size_t rank = 0; rank < by_rank.size(); ++rank) {
    is_heir[rank] = !by_rank[rank].report.is_leaving && !by_rank[rank].has_no_room &&
                    !full_nodes.contains(node_of_rank[rank]);
  }
  return is_heir;
}

/// Those in leave() can't stay to see whether newcomers fit. So if there is room elsewhere, no more
/// new nodes inherit than could all be lost.
std::vector<bool> prefer_tried_heirs(std::span<const Holdings> by_rank,
                                     std::span<const int> node_of_rank, std::vector<bool> is_heir) {
  std::optional<int> copies;
  std::set<int> nodes;
  for (std::size_t rank = 0; rank < by_rank.size(); ++rank) {
    const Holdings& holdings = by_rank[rank];
    if (holdings.has_no_room) return is_heir;
    if (is_heir[rank] && !holdings.report.is_new) nodes.insert(node_of_rank[rank]);
    if (!holdings.report.is_leaving || holdings.may_stay) continue;
    for (const Holdings::Standing& standing : holdings.standings)
      copies = std::min(standing.terms.copies, copies.value_or(standing.terms.copies));
  }
  if (!copies || nodes.empty()) return is_heir;
  const std::size_t most = nodes.size() + *copies;
  for (std::size_t rank = 0; rank < by_rank.size(); ++rank) {
    if (is_heir[rank] && nodes.size() < most) nodes.insert(node_of_rank[rank]);
    is_heir[rank] = is_heir[rank] && nodes.contains(node_of_rank[rank]);
  }
  return is_heir;
}

/// Whether a process that stays has come as far in its program as each leaver.
bool has_any_come_as_far(std::span<const Holdings> by_rank) {
  std::set<std::uint64_t> furthest;
  for (const Holdings& holdings : by_rank) {
    if (holdings.report.is_leaving && holdings.furthest != 0) furthest.insert(holdings.furthest);
  }
  for (const Holdings& holdings : by_rank) {
    const StoreReport& report = holdings.report;
    if (report.is_leaving || report.is_new) continue;
    if (report.first_generation == 0) return true;
    for (const std::uint64_t lineage : report.kept) furthest.erase(lineage);
    for (const std::uint64_t lineage : report.destroyed) furthest.erase(lineage);
  }
  return furthest.empty();
}

/// A newcomer that must go, as a misfit does, takes along no tried leaver that could wait.
bool may_leavers_stay(std::span<const Holdings> by_rank) {
  const bool is_any_tried = std::ranges::any_of(by_rank, [](const Holdings& holdings) {
    return holdings.report.is_leaving && !holdings.report.is_new;
  });
  return std::ranges::all_of(by_rank, [&](const Holdings& holdings) {
    return !holdings.report.is_leaving || holdings.may_stay ||
           (is_any_tried && holdings.report.is_new);
  });
}

HandOver::Outcome judge(std::span<const Holdings> by_rank, std::span<const int> node_of_rank,
                        const std::vector<bool>& is_heir, const HandOverPlan::Will& will) {
  std::set<int> new_nodes;
  for (std::size_t rank = 0; rank < by_rank.size(); ++rank) {
    if (is_heir[rank] && by_rank[rank].report.is_new) new_nodes.insert(node_of_rank[rank]);
  }
  bool is_any_needed = false;
  bool has_veteran = false;
  std::ptrdiff_t staying = 0;
  for (const Holdings& holdings : by_rank) {
    if (!holdings.report.is_leaving) {
      ++staying;
      has_veteran |= !holdings.report.is_new;
      continue;
    }
    for (std::size_t index = 0; index < holdings.standings.size(); ++index) {
      is_any_needed |=
          holdings.standings[index].is_needed &&
          !std::ranges::binary_search(will.news.retired, holdings.inventories[index].lineage);
    }
  }
  if (staying == 0) return HandOver::Outcome::no_heir;
  const auto rests_on_newcomers = [&](const Estate& estate) {
    return !estate.terms.is_finished &&
           (!has_veteran || std::ssize(new_nodes) > estate.terms.copies);
  };
  // Most would be lost in the restore, which gives them their shares all the same.
  if (2 * std::count(is_heir.begin(), is_heir.end(), true) < staying)
    return HandOver::Outcome::no_room;
  const bool are_untried =
      std::ranges::any_of(will.estates, rests_on_newcomers) || !has_any_come_as_far(by_rank);
  if (are_untried && may_leavers_stay(by_rank)) return HandOver::Outcome::untried_heirs;
  if (!is_any_needed || has_veteran) return HandOver::Outcome::done;
  // By themselves, newcomers match only Checkpoints that all exist at once: see identify().
  const bool can_restore_alone = will.news.used.count() <= std::ssize(will.estates) &&
                                 std::ranges::none_of(by_rank, &Holdings::needs_a_veteran);
  const auto has_matched = [](const Holdings& holdings) {
    return !holdings.report.is_leaving && !holdings.report.kept.empty() &&
           !holdings.needs_a_veteran;
  };
  return can_restore_alone || std::ranges::any_of(by_rank, has_matched)
             ? HandOver::Outcome::done
             : HandOver::Outcome::no_heir;
}

/// Fills in the estate, which has only its lineage.
void plan_for(Estate& estate, std::span<const Holdings> by_rank, const MergedReports& reports,
              const std::vector<bool>& is_heir) {
  std::vector<Inventory> inventories(by_rank.size());
  std::set<Claim> claims;
  std::size_t proven = 0;
  for (Rank rank = 0; rank < std::ssize(by_rank); ++rank) {
    const Holdings& holdings = by_rank[rank];
    const auto held = std::ranges::find(holdings.inventories, estate.lineage, &Inventory::lineage);
    if (held == holdings.inventories.end()) continue;
    inventories[rank] = *held;
    claims.insert(held->claims.begin(), held->claims.end());
    const Holdings::Standing& standing = holdings.standings[held - holdings.inventories.begin()];
    estate.terms = standing.terms;
    if (standing.proof == DirectoryProof::proven && proven++ == 0) estate.claimer = rank;
    if (standing.proof == DirectoryProof::fresh_claim && estate.claimer == nobody)
      estate.claimer = rank;
  }
  estate.claims.assign(claims.begin(), claims.end());
  if (proven == by_rank.size() || claims.empty()) estate.claimer = nobody;
  const StoreSummary held = summarize(inventories, reports);
  estate.confirmed_phases = held.confirmed_phases;
  estate.first_state = held.first_state;
  const CommitSummary* const commit = held.newest_whole();
  if (commit == nullptr || std::ranges::count(is_heir, true) == 0) return;

  estate.manifest = commit->manifest;
  estate.is_confirmed = commit->is_confirmed;
  estate.repair = {/*restores_redundancy=*/true, estate.terms.copies, commit->ranks_without_blocks};
  for (Rank rank = 0; rank < std::ssize(by_rank); ++rank) {
    if (!is_heir[rank]) estate.repair.non_heirs.push_back(rank);
    if (by_rank[rank].is_slow) estate.repair.slow_ranks.push_back(rank);
  }
}

}  // namespace

HandOverPlan plan_hand_over(std::span<const Holdings> by_rank, const MergedReports& merged,
                            const Sites& sites) {
  std::set<std::uint64_t> lineages;
  std::vector<StoreReport> reports;
  for (const Holdings& holdings : by_rank) {
    reports.push_back(holdings.report);
    for (const Inventory& inventory : holdings.inventories) lineages.insert(inventory.lineage);
  }
  HandOverPlan plan;
  plan.will.news = merge_reports(reports);
  for (const std::uint64_t lineage : plan.will.news.retired) lineages.erase(lineage);
  const std::vector<bool> could_inherit = find_heirs(by_rank, sites.nodes);
  const std::vector<bool> is_heir = prefer_tried_heirs(by_rank, sites.nodes, could_inherit);
  for (const std::uint64_t lineage : lineages) {
    Estate& estate = plan.will.estates.emplace_back(Estate{.lineage = lineage});
    plan_for(estate, by_rank, merged, is_heir);
  }
  plan.will.has_any_declined = std::ranges::any_of(by_rank, &Holdings::has_no_room);
  const auto count_labels = [](const Holdings& holdings) { return holdings.labels.size(); };
  plan.will.labels = std::ranges::max_element(by_rank, {}, count_labels)->labels;
  for (const Holdings& holdings : by_rank) {
    if (holdings.place != 0 && std::ranges::count(plan.will.places, holdings.place) == 0)
      plan.will.places.push_back(holdings.place);
  }
  plan.will.may_leavers_stay = may_leavers_stay(by_rank);
  plan.will.outcome = judge(by_rank, sites.nodes, could_inherit, plan.will);
  // The few that have room would get everything, for leavers that then stay.
  if (plan.will.outcome == HandOver::Outcome::no_room && plan.will.may_leavers_stay) {
    for (Estate& estate : plan.will.estates) estate.manifest = {};
  }
  return plan;
}

}  // namespace relay::state
