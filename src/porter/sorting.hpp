// The loop that every forwarded item goes through: its tag picks a window of the next hop.
#pragma once

#include <span>

#include "porter/porter.hpp"

namespace relay {

/// Moves records of that form onto `next`, until one finds no room. `turns` goes by tag.
Moved sort_onto(Porter& next, std::span<const std::byte> records, const Cargo& cargo,
                const Form& form, std::span<const detail::Turn> turns);

}  // namespace relay
