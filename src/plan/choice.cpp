#include "plan/choice.hpp"

#include <algorithm>
#include <limits>
#include <optional>
#include <string>
#include <tuple>
#include <utility>

#include "link/footprint.hpp"
#include "os/text.hpp"
#include "plan/buffer_scale.hpp"
#include "plan/candidates.hpp"
#include "plan/tuning.hpp"
#include "relay/base/error.hpp"
#include "route/tables.hpp"
#include "route/tree_grid.hpp"

namespace relay {
namespace {

/// With the link to itself, as many as a detail::Turn can name.
constexpr int most_neighbours_ever = std::numeric_limits<decltype(detail::Turn::link)>::max();

bool is_comfortable(const Choice& choice) {
  return choice.unit_bytes >= tuning::comfortable_unit_bytes;
}

/// Between two grids of one tier.
bool is_better(const Choice& one, const Choice& other) {
  const auto cost = [](const Choice& choice) {
    const std::size_t shortfall = std::numeric_limits<std::size_t>::max() - choice.unit_bytes;
    return std::tuple{shortfall, choice.grid->hops(), choice.peak.tcp_links(),
                      choice.peak.neighbours()};
  };
  return cost(one) < cost(other);
}

/// What the network spends on a byte of the average item. It is 1 for one crossing in long bursts.
double network_cost(const Choice& choice) {
  const Groups& groups = choice.grid->groups();
  const double mixed_share = 1.0 * groups.summary().ranks_in_mixed_groups / groups.job_size();
  const double crossings = 1 + (choice.grid->hops() - 1) * mixed_share;
  const auto burst_bytes =
      static_cast<double>(choice.peak.shortest_burst_bytes(choice.buffers, choice.bound_bytes));
  return crossings * (1 + tuning::burst_overhead_bytes / burst_bytes);
}

bool tags_fit(const Grid& grid) {
  for (int hop = 0; hop < grid.hops(); ++hop) {
    if (tag_bytes(grid, hop) > sizeof(detail::Tag)) return false;
  }
  return true;
}

/// What a link to another node is sure to get.
enum class Shares { full, least_with_small_packets, least };

class Search {
 public:
  Search(const Shape& shape, const LinkCosts& costs, std::size_t max_item_bytes,
         const ConveyorOptions& options, Shares shares = Shares::full)
      : lineup_(std::make_shared<Lineup>(shape)),
        node_count_(shape.node_count()),
        costs_(costs),
        max_item_bytes_(max_item_bytes),
        options_(options),
        shares_(shares) {}

  std::optional<Choice> best_within(std::size_t bound_bytes) {
    least_bytes_.reset();
    int limit = tuning::neighbour_limit(lineup_->size());
    auto best = best_within(bound_bytes, limit);
    if (best && best->network_crossings > 1 && may_have_more_neighbours()) {
      return cheapest_beside(std::move(*best), limit);
    }
    // A forced hop count may pass the limit, if no grid with that many hops keeps it.
    while (!least_bytes_ && limit < most_neighbours_ever) {
      limit = std::min(limit * forced_limit_growth, most_neighbours_ever);
      best = best_within(bound_bytes, limit);
    }
    return best;
  }

  std::optional<Choice> tree_within(std::size_t bound_bytes) {
    auto grid = std::make_unique<TreeGrid>(Groups{lineup_, lineup_->cut_evenly(lineup_->size())});
    auto choice = weigh(std::move(grid), {bound_bytes, most_neighbours_ever});
    if (!choice) return std::nullopt;
    choice->network_crossings = node_count_ > 1 ? 1 : 0;
    choice->reach = Reach::along_the_tree;
    return choice;
  }

  /// After a search that found nothing: the smallest bound that would do, if any would.
  std::optional<std::size_t> least_bytes() const { return least_bytes_; }

 private:
  struct Limits {
    std::size_t bound_bytes = 0;
    int neighbours = 0;
    std::size_t min_socket_bytes = tuning::min_socket_bytes;
  };

  /// In large steps, so that the first limit to admit a grid mostly admits one on whole nodes too.
  static constexpr int forced_limit_growth = 8;

  std::optional<Choice> best_within(std::size_t bound_bytes, int limit) {
    for (Tier& tier : candidate_tiers(*lineup_, node_count_, options_.hops, limit, limit)) {
      if (auto best = best_of(std::move(tier), {bound_bytes, limit})) return best;
    }
    return std::nullopt;
  }

  bool may_have_more_neighbours() const {
    const bool are_all_alone = lineup_->size() == node_count_;
    return !options_.hops &&
           (are_all_alone || lineup_->size() > tuning::largest_job_with_firm_limit);
  }

  Choice cheapest_beside(Choice best, int usual_limit) {
    Limits limits{.bound_bytes = best.bound_bytes,
                  .min_socket_bytes = tuning::min_socket_bytes_to_save_a_crossing};
    const std::size_t link_bytes = tuning::sockets_per_network_link * limits.min_socket_bytes;
    limits.neighbours = static_cast<int>(
        std::min<std::size_t>(usual_limit + best.bound_bytes / link_bytes, most_neighbours_ever));
    const int crossings = best.network_crossings;
    for (Tier& tier :
         candidate_tiers(*lineup_, node_count_, options_.hops, limits.neighbours, usual_limit)) {
      if (tier.network_crossings >= crossings) break;
      auto choice = best_of(std::move(tier), limits);
      if (choice && network_cost(*choice) < network_cost(best)) best = std::move(*choice);
    }
    return best;
  }

  std::optional<Choice> best_of(Tier tier, const Limits& limits) {
    std::optional<Choice> best;
    for (Candidate& candidate : tier.candidates) {
      if (best && is_comfortable(*best) && candidate.hops > best->grid->hops()) break;
      auto choice =
          weigh(make_grid(candidate.hops, Groups{lineup_, std::move(candidate.borders)}), limits);
      if (choice && (!best || is_better(*choice, *best))) best = std::move(choice);
    }
    if (best) best->network_crossings = tier.network_crossings;
    return best;
  }

  std::size_t least_for(const PeakDemand& peak, BufferSizes buffers) const {
    if (shares_ == Shares::full) return peak.least_bytes(buffers);
    // The kernel spends no more on a frame in packets of 1,280 bytes than on one this much larger.
    if (shares_ == Shares::least_with_small_packets) buffers.frame_bytes += buffers.frame_bytes / 4;
    return peak.memory_bytes(buffers, /*bound_bytes=*/0);
  }

  std::optional<Choice> weigh(std::unique_ptr<Grid> grid, const Limits& limits) {
    const std::size_t bound_bytes = limits.bound_bytes;
    if (!tags_fit(*grid)) return std::nullopt;
    PeakDemand peak{*grid, costs_, options_.fabric.value_or(Fabric::tcp)};
    if (peak.neighbours() > limits.neighbours) return std::nullopt;

    const BufferScale scale{bound_bytes, max_item_bytes_, options_.buffers,
                            limits.min_socket_bytes};
    const std::size_t needed_bytes = least_for(peak, scale.smallest());
    least_bytes_ = std::min(needed_bytes, least_bytes_.value_or(needed_bytes));
    if (needed_bytes > bound_bytes) return std::nullopt;
    const std::size_t unit_bytes = scale.largest_unit_for(peak).value_or(0);
    return Choice{.grid = std::move(grid),
                  .peak = std::move(peak),
                  .bound_bytes = bound_bytes,
                  .unit_bytes = unit_bytes,
                  .buffers = scale.at(unit_bytes)};
  }

  std::shared_ptr<const Lineup> lineup_;
  int node_count_;
  const LinkCosts& costs_;
  std::size_t max_item_bytes_;
  const ConveyorOptions& options_;
  Shares shares_;
  std::optional<std::size_t> least_bytes_;
};

/// Gives up the full shares, and then halves the rings and frames that were left to Relay.
std::optional<Choice> squeeze_into(std::size_t bound_bytes, const Shape& shape,
                                   const LinkCosts& costs, std::size_t max_item_bytes,
                                   const ConveyorOptions& options) {
  for (const Shares shares : {Shares::least_with_small_packets, Shares::least}) {
    for (std::size_t divisor = 1; divisor <= tuning::tightest_squeeze; divisor *= 2) {
      ConveyorOptions squeezed = options;
      BufferSizes& sizes = squeezed.buffers;
      if (sizes.ring_bytes == 0) sizes.ring_bytes = tuning::min_ring_bytes / divisor;
      if (sizes.frame_bytes == 0) sizes.frame_bytes = tuning::min_frame_bytes / divisor;
      Search search{shape, costs, max_item_bytes, squeezed, shares};
      if (auto choice = search.best_within(bound_bytes)) return choice;
    }
  }
  return std::nullopt;
}

void check_ranges(std::size_t max_item_bytes, const ConveyorOptions& options) {
  if (options.hops && (*options.hops < 1 || *options.hops > max_hops)) {
    throw MisuseError(
        concat("The option hops (RELAY_HOPS) is ", *options.hops, ", but must be 1, 2 or 3"));
  }
  const BufferSizes& buffers = options.buffers;
  const std::size_t largest = std::max({max_item_bytes, buffers.ring_bytes, buffers.block_bytes,
                                        buffers.frame_bytes, buffers.socket_bytes});
  if (largest > tuning::max_buffer_bytes) {
    throw MisuseError(concat("An item or a buffer of ", largest,
                             " bytes was asked for, but the most is ", tuning::max_buffer_bytes));
  }
}

std::string describe(const Shape& shape, std::size_t max_item_bytes,
                     const ConveyorOptions& options) {
  return concat(shape.size(), shape.size() == 1 ? " process on " : " processes on ",
                shape.node_count(), shape.node_count() == 1 ? " node" : " nodes",
                ", with items of up to ", max_item_bytes, " bytes",
                options.hops ? concat(" and hops set to ", *options.hops) : "");
}

}  // namespace

Choice choose_grid(const Shape& shape, const LinkCosts& costs, std::size_t max_item_bytes,
                   const ConveyorOptions& options, Occasion occasion, Reach reach) {
  check_ranges(max_item_bytes, options);
  Search search{shape, costs, max_item_bytes, options};
  const std::size_t bound_bytes =
      options.memory_bytes.value_or(tuning::default_bound_bytes(shape.size(), costs.is_encrypted));
  if (reach == Reach::along_the_tree && !options.hops) {
    if (auto choice = search.tree_within(bound_bytes)) return std::move(*choice);
  }
  if (auto choice = search.best_within(bound_bytes)) return std::move(*choice);

  const auto least_bytes = search.least_bytes();
  if (!least_bytes) {
    throw MisuseError(concat("No grid can number the routes of ",
                             describe(shape, max_item_bytes, options), ". Allow more hops"));
  }
  const bool is_left_to_relay = !options.memory_bytes && !options.hops;
  if (is_left_to_relay && shape.size() > tuning::largest_job_with_fixed_default) {
    return search.best_within(round_up(*least_bytes, tuning::default_memory_bytes)).value();
  }
  if (occasion == Occasion::regroup) {
    if (auto choice = squeeze_into(bound_bytes, shape, costs, max_item_bytes, options)) {
      return std::move(*choice);
    }
    return search.best_within(round_up(*least_bytes, tuning::mib)).value();
  }
  throw MisuseError(concat("A memory bound of ", bound_bytes, " bytes is too small for ",
                           describe(shape, max_item_bytes, options),
                           ". Raise memory_bytes (RELAY_MEMORY_BYTES) to at least ", *least_bytes,
                           " bytes"));
}

}  // namespace relay
