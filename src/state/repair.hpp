// The epoch in which a commit is repaired, as repair_plan.hpp has it.
#pragma once

#include "state/exchange.hpp"
#include "state/repair_plan.hpp"
#include "state/store.hpp"

namespace relay::state {

/// Every process calls it. Each block is added to the Store's commit as soon as it is whole.
void repair(Exchange& exchange, Store& store, const Manifest& manifest, const RepairOrders& orders);

/// Call it only after repair() has returned.
void drop_surplus(Store& store, const Manifest& manifest, const RepairOrders& orders);

}  // namespace relay::state
