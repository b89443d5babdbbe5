// Picks the best grid that fits the neighbour limit and the memory bound: the fewest network
// crossings, then the fewest hops that leave comfortable buffers, or else the largest buffers.
//
// If that one crosses more than once, it is weighed by cost against those that cross less often and
// have more neighbours, and so shorter bursts. Forced hops and a firm limit rule that out.
#pragma once

#include <cstddef>
#include <memory>

#include "plan/demand.hpp"
#include "plan/reach.hpp"
#include "relay/base/options.hpp"
#include "route/grid.hpp"
#include "route/shape.hpp"

namespace relay {

struct Choice {
  std::shared_ptr<const Grid> grid;
  PeakDemand peak;
  int network_crossings = 0;
  std::size_t bound_bytes = 0;
  std::size_t unit_bytes = 0;
  BufferSizes buffers;
  Reach reach = Reach::everyone;
};

/// A shape that a loss has left ragged may need more memory than the one that it came from. So
/// after a regroup, if nothing fits the bound, buffers may be smaller than is otherwise worth
/// while. If that is not enough, the bound grows, even one that was given.
enum class Occasion { launch, regroup };

/// The grid reaches everyone all the same if hops are forced, or if the tree does not fit the
/// bound. Throws MisuseError if an option is out of range, or if nothing fits the bound.
Choice choose_grid(const Shape& shape, const LinkCosts& costs, std::size_t max_item_bytes,
                   const ConveyorOptions& options, Occasion occasion, Reach reach);

}  // namespace relay
