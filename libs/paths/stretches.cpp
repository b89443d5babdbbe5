#include "paths/stretches.hpp"

#include <bit>
#include <limits>
#include <string>

#include "crew/hash.hpp"

namespace relay::paths {
namespace {

/// In place of a partner's place.
constexpr std::uint32_t nobody = std::numeric_limits<std::uint32_t>::max();
constexpr std::uint32_t elsewhere = nobody - 1;

/// How far ahead the loops below ask for the memory that they will need.
constexpr std::size_t lookahead = 16;

/// From a node's id to its index. The slots hold only indices, so that it takes little cache.
class NodeIndex {
 public:
  NodeIndex(crew::Attendant& attendant, std::span<const std::uint64_t> ids)
      : ids_(ids),
        slots_(std::bit_ceil(2 * ids.size() + 2), elsewhere),
        shift_(std::countl_zero(slots_.size() - 1)) {
    for (std::uint32_t index = 0; index < ids.size(); ++index) {
      attendant.tick();
      prefetch_for(ids, index);
      std::uint32_t& slot = slots_[slot_of(ids[index])];
      if (slot != elsewhere) {
        throw MisuseError("node " + std::to_string(ids[index]) + " was added to Paths twice");
      }
      slot = index;
    }
  }

  /// Returns `elsewhere` for one that is not here.
  std::uint32_t find(std::uint64_t id) const { return slots_[slot_of(id)]; }

  /// For a loop that looks up all of `wanted` in turn.
  void prefetch_for(std::span<const std::uint64_t> wanted, std::size_t current) const {
    if (current + 2 * lookahead >= wanted.size()) return;
    __builtin_prefetch(&slots_[home_of(wanted[current + 2 * lookahead])]);
    const std::uint32_t index = slots_[home_of(wanted[current + lookahead])];
    __builtin_prefetch(&ids_[index == elsewhere ? 0 : index]);
  }

 private:
  std::size_t home_of(std::uint64_t id) const { return crew::hash_of(crew::hash_of(id)) >> shift_; }

  std::size_t slot_of(std::uint64_t id) const {
    std::size_t slot = home_of(id);
    while (slots_[slot] != elsewhere && ids_[slots_[slot]] != id) {
      slot = (slot + 1) & (slots_.size() - 1);
    }
    return slot;
  }

  std::span<const std::uint64_t> ids_;
  std::vector<std::uint32_t> slots_;
  int shift_;
};

/// By place: the place that it is joined to, `nobody` or `elsewhere`.
std::vector<std::uint32_t> pair_ends(crew::Attendant& attendant, const OwnNodes& nodes) {
  const NodeIndex index{attendant, nodes.ids};
  std::vector<std::uint32_t> partners(nodes.neighbours.size(), nobody);
  for (std::uint32_t place = 0; place < partners.size(); ++place) {
    attendant.tick();
    index.prefetch_for(nodes.neighbours, place);
    if (nodes.neighbours_ends[place] == no_end) continue;
    const std::uint32_t found = index.find(nodes.neighbours[place]);
    partners[place] = found == elsewhere ? elsewhere : 2 * found + nodes.neighbours_ends[place];
  }
  for (std::uint32_t place = 0; place < partners.size(); ++place) {
    attendant.tick();
    const std::uint32_t partner = partners[place];
    if (partner < elsewhere && (partner == place || partners[partner] != place)) {
      partners[place] = nobody;
    }
  }
  return partners;
}

}  // namespace

Stretches find_stretches(crew::Attendant& attendant, const OwnNodes& nodes) {
  const std::vector<std::uint32_t> partners = pair_ends(attendant, nodes);
  Stretches found;
  found.entries.reserve(nodes.ids.size());
  std::vector<bool> is_used(nodes.ids.size());
  const auto walk_from = [&](std::uint32_t first) {
    const auto begin = static_cast<std::uint32_t>(found.entries.size());
    std::uint32_t place = first;
    for (; place < elsewhere && !is_used[place / 2]; place = partners[place ^ 1]) {
      attendant.tick();
      is_used[place / 2] = true;
      found.entries.push_back(place);
    }
    found.all.push_back({.begin = begin,
                         .size = static_cast<std::uint32_t>(found.entries.size() - begin),
                         .leads_away = {partners[first] == elsewhere, place == elsewhere},
                         .is_cycle = place == first});
  };
  for (std::uint32_t place = 0; place < partners.size(); ++place) {
    if (partners[place] >= elsewhere && !is_used[place / 2]) walk_from(place);
  }
  // What is left has no loose end, so it lies on cycles.
  for (std::uint32_t index = 0; index < nodes.ids.size(); ++index) {
    if (!is_used[index]) walk_from(2 * index);
  }
  return found;
}

}  // namespace relay::paths
