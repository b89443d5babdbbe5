// Nodes come in no useful order, so nearly every step misses the cache. Each loop here is laid out
// so that many such misses are under way at once.
#include "paths/stretches.hpp"

#include <limits>
#include <string>
#include <vector>

#include "crew/hash.hpp"

namespace relay::paths {
namespace {

/// In place of a partner's place.
constexpr std::uint32_t nobody = std::numeric_limits<std::uint32_t>::max();
constexpr std::uint32_t elsewhere = nobody - 1;

constexpr std::size_t lookahead = 24;

/// By place: the place that it is joined to, `nobody` or `elsewhere`.
using Pairing = detail::LargeVector<std::uint32_t>;

/// From a node's id to its index.
class NodeIndex {
 public:
  NodeIndex(crew::Attendant& attendant, std::span<const std::uint64_t> ids)
      : slots_(2 * ids.size() + 1) {
    for (std::uint32_t index = 0; index < ids.size(); ++index) {
      attendant.tick();
      if (index + lookahead < ids.size()) prefetch(ids[index + lookahead]);
      Slot& slot = slots_[slot_of(ids[index])];
      if (slot.index != elsewhere) {
        throw MisuseError("node " + std::to_string(ids[index]) + " was added to Paths twice");
      }
      slot = {ids[index], index};
    }
  }

  /// Returns `elsewhere` for one that is not here.
  std::uint32_t find(std::uint64_t id) const { return slots_[slot_of(id)].index; }

  [[gnu::always_inline]] void prefetch(std::uint64_t id) const {
    const Slot* const home = &slots_[home_of(id)];
    __builtin_prefetch(home);
    __builtin_prefetch(home + 1);
  }

 private:
  struct [[gnu::packed]] Slot {
    std::uint64_t id = 0;
    std::uint32_t index = elsewhere;
  };

  std::size_t home_of(std::uint64_t id) const {
    return (crew::hash_of(crew::hash_of(id)) >> 32) * slots_.size() >> 32;
  }

  std::size_t slot_of(std::uint64_t id) const {
    std::size_t slot = home_of(id);
    while (slots_[slot].index != elsewhere && slots_[slot].id != id) {
      slot = slot + 1 < slots_.size() ? slot + 1 : 0;
    }
    return slot;
  }

  detail::LargeVector<Slot> slots_;
};

Pairing pair_ends(crew::Attendant& attendant, const OwnNodes& nodes) {
  const NodeIndex index{attendant, nodes.ids};
  Pairing partners(nodes.neighbours.size(), nobody);
  for (std::uint32_t place = 0; place < partners.size(); ++place) {
    attendant.tick();
    if (place + lookahead < partners.size()) index.prefetch(nodes.neighbours[place + lookahead]);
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

/// Walks from each of the starts to the other end of its stretch, several at a time. It calls
/// step(walk, steps_before, place) for each node, where `walk` counts the starts.
void walk_together(crew::Attendant& attendant, const Pairing& partners,
                   std::span<const std::uint32_t> starts, auto step) {
  struct Walker {
    std::uint32_t walk = 0;
    std::uint32_t steps = 0;
    std::uint32_t place = nobody;
  };
  std::array<Walker, lookahead> walkers{};
  std::uint32_t begun = 0;
  for (std::size_t ended = 0; ended < starts.size(); attendant.tick()) {
    for (Walker& walker : walkers) {
      if (walker.place < elsewhere) {
        step(walker.walk, walker.steps++, walker.place);
        walker.place = partners[walker.place ^ 1];
        ended += walker.place < elsewhere ? 0 : 1;
      } else if (begun < starts.size()) {
        walker = {begun, 0, starts[begun]};
        ++begun;
      }
      if (walker.place < elsewhere) __builtin_prefetch(&partners[walker.place]);
    }
  }
}

/// Each is walked from both ends to measure it, and then from the lower to list it.
Stretches find_open_stretches(crew::Attendant& attendant, const Pairing& partners) {
  struct Extent {
    std::uint32_t size = 0;
    std::uint32_t far_end = 0;
  };
  detail::LargeVector<std::uint32_t> loose_ends;
  for (std::uint32_t place = 0; place < partners.size(); ++place) {
    if (partners[place] >= elsewhere) loose_ends.push_back(place);
  }
  detail::LargeVector<Extent> extents(loose_ends.size());
  walk_together(attendant, partners, loose_ends,
                [&](std::uint32_t walk, std::uint32_t steps, std::uint32_t place) {
                  extents[walk] = {steps + 1, place ^ 1};
                });

  Stretches found;
  found.all.reserve(loose_ends.size() / 2);
  detail::LargeVector<std::uint32_t> starts;
  starts.reserve(loose_ends.size() / 2);
  std::uint32_t listed = 0;
  for (std::size_t walk = 0; walk < extents.size(); ++walk) {
    const std::uint32_t start = loose_ends[walk];
    const auto [size, far_end] = extents[walk];
    if (far_end < start) continue;
    starts.push_back(start);
    found.all.push_back(
        {listed, size, {partners[start] == elsewhere, partners[far_end] == elsewhere}});
    listed += size;
  }
  found.entries.resize(listed);
  walk_together(attendant, partners, starts,
                [&](std::uint32_t walk, std::uint32_t steps, std::uint32_t place) {
                  found.entries[found.all[walk].begin + steps] = place;
                });
  return found;
}

/// What is left has no loose end.
void add_cycles(crew::Attendant& attendant, const Pairing& partners, Stretches& found) {
  std::vector<bool> is_used(partners.size() / 2);
  for (const std::uint32_t place : found.entries) is_used[place / 2] = true;
  for (std::uint32_t index = 0; index < is_used.size(); ++index) {
    if (is_used[index]) continue;
    Stretch cycle{.begin = static_cast<std::uint32_t>(found.entries.size()), .is_cycle = true};
    for (std::uint32_t place = 2 * index; !is_used[place / 2]; place = partners[place ^ 1]) {
      attendant.tick();
      is_used[place / 2] = true;
      found.entries.push_back(place);
      ++cycle.size;
    }
    found.all.push_back(cycle);
  }
}

}  // namespace

void require_distinct(crew::Attendant& attendant, std::span<const std::uint64_t> ids) {
  const NodeIndex index{attendant, ids};
}

Stretches find_stretches(crew::Attendant& attendant, const OwnNodes& nodes) {
  const Pairing partners = pair_ends(attendant, nodes);
  Stretches found = find_open_stretches(attendant, partners);
  if (found.entries.size() < nodes.ids.size()) add_cycles(attendant, partners, found);
  return found;
}

}  // namespace relay::paths
