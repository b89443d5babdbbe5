// Ends a resumable phase of which a commit of formats 1 to 4 has a part: see receipts.hpp.
#pragma once

#include <cstdint>
#include <span>

#include "relay/state/detail/feed.hpp"
#include "state/exchange.hpp"
#include "state/receipts.hpp"

namespace relay::state {

/// Makes every slice, and finishes the epoch. It has no stop, since receipts go to a slice's maker
/// by its number alone. `place` is this process's among the makers.
void make_what_attempts_lack(std::span<const Attempt> attempts, const Receipts& receipts,
                             const detail::Feed& feed, std::uint64_t place, Updates& updates,
                             Exchange& exchange);

}  // namespace relay::state
