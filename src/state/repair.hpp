// The epochs in which a commit is repaired, as repair_plan.hpp has it.
#pragma once

#include "state/exchange.hpp"
#include "state/repair_plan.hpp"
#include "state/store.hpp"

namespace relay::state {

/// The planners of that commit tell each process what to do. For a commit without pieces, neither
/// this nor repair() takes an epoch.
RepairOrders agree_on_repair(Exchange& exchange, const Censuses& censuses, std::uint64_t lineage,
                             const Manifest& manifest, const RepairTerms& terms);

/// Every process calls it. Each block is added to the Store's commit as soon as it is whole.
void repair(Exchange& exchange, Store& store, const Manifest& manifest, const RepairOrders& orders);

/// Undoes repair(), as long as no process has dropped its surplus.
void drop_arrivals(Store& store, const Manifest& manifest, const RepairOrders& orders);

/// Call it only after repair() has returned.
void drop_surplus(Store& store, const Manifest& manifest, const RepairOrders& orders);

}  // namespace relay::state
