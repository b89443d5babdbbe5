// The label of the array in which DisjointSets keeps its trees. Commits record it.
#pragma once

#include <cstdint>
#include <string>

#include "relay/updates/options.hpp"

namespace relay::detail {

/// So that the program's own array of words needs no label.
UpdateOptions with_label_of_sets(UpdateOptions options);

/// For a commit that does not name their operation: whether `recorded` is the own_label() of
/// disjoint sets with that name. It can tell only if the program gave them no label, or a small
/// one.
bool is_label_of_sets(std::uint64_t recorded, const std::string& name);

}  // namespace relay::detail
