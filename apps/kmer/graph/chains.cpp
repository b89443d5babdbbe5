#include "graph/chains.hpp"

#include <algorithm>

#include "system/memory_gate.hpp"
#include "team/collectives.hpp"

namespace kmer {
namespace {

/// What a segment knows of its chain in one direction.
struct Reach {
  /// The outer end of the farthest segment known.
  Port far;
  /// The front of the lowest segment from here to there. All of a cycle come to agree on it.
  Port lowest;
  std::uint64_t steps = 0;
  /// In round r an open reach is exactly 2^r steps long, so its far segment reaches back to this
  /// one. A closed reach has come to the end of the chain.
  bool is_open = false;
};

/// "Lengthen your reach from this end by mine."
struct Extension {
  Port port;
  Reach reach;
};

class Chains {
 public:
  Chains(Team& team, const std::vector<Partners>& partners)
      : team_(team),
        partners_(partners),
        reaches_(gated_vector<std::array<Reach, 2>>(partners.size())) {}

  std::vector<Place> place() && {
    for (std::size_t index = 0; index < partners_.size(); ++index) start(index, partners_[index]);
    jump_until_settled();
    const std::vector<std::size_t> on_cycles = std::exchange(open_, {});
    for (const std::size_t index : on_cycles) start(index, cut_cycle(index));
    jump_until_settled();

    std::vector<Place> places;
    places.reserve(reaches_.size());
    for (const auto& reaches : reaches_) {
      team_.tick();
      const bool is_flipped = reaches[back].far < reaches[front].far;
      const Reach& to_head = reaches[is_flipped ? back : front];
      places.push_back({to_head.far, to_head.steps, is_flipped});
    }
    for (const std::size_t index : on_cycles) places[index].is_on_cycle = true;
    return places;
  }

 private:
  void start(std::size_t index, const Partners& partners) {
    team_.tick();
    const Port own_front{team_.rank(), index, front};
    for (const int end : {front, back}) {
      const std::optional<Port> partner = partners[end];
      reaches_[index][end] = partner ? Reach{partner->opposite(), own_front, 1, true}
                                     : Reach{{team_.rank(), index, end}, own_front, 0, false};
    }
    if (partners[front] || partners[back]) open_.push_back(index);
  }

  /// Every round closes some reach of an unfinished chain, and lowers some `lowest` on a cycle that
  /// it has not gone round. So after a round without either, only whole cycles are open.
  void jump_until_settled() {
    while (add_up(team_, jump()).total > 0) {
    }
  }

  /// Doubles every open reach, and returns how many were closed or lowered.
  std::uint64_t jump() {
    // Taken beforehand, since arrivals change the reaches.
    extensions_.clear();
    for (const std::size_t index : open_) {
      team_.tick();
      for (const int end : {front, back}) {
        const Reach& reach = reaches_[index][end];
        if (reach.is_open) extensions_.push_back({reach.far.opposite(), reaches_[index][1 - end]});
      }
    }
    std::uint64_t changes = 0;
    auto epoch = begin_epoch<Extension>(team_, [&](const Extension& extension, relay::Rank) {
      Reach& reach = reaches_[extension.port.index()][extension.port.end()];
      const Reach& more = extension.reach;
      if (!more.is_open || more.lowest < reach.lowest) ++changes;
      reach = {more.far, std::min(reach.lowest, more.lowest), reach.steps + more.steps,
               more.is_open};
    });
    for (const Extension& extension : extensions_) epoch.send(extension.port.rank(), extension);
    epoch.finish();
    std::erase_if(open_, [&](std::size_t index) {
      return !reaches_[index][front].is_open && !reaches_[index][back].is_open;
    });
    return changes;
  }

  /// The two segments that meet at the cycle's lowest port both know that they do.
  Partners cut_cycle(std::size_t index) const {
    const Port cut = reaches_[index][front].lowest;
    Partners partners = partners_[index];
    for (const int end : {front, back}) {
      if (partners[end] == cut || Port{team_.rank(), index, end} == cut) partners[end].reset();
    }
    return partners;
  }

  Team& team_;
  const std::vector<Partners>& partners_;
  std::vector<std::array<Reach, 2>> reaches_;
  std::vector<std::size_t> open_;
  std::vector<Extension> extensions_;
};

}  // namespace

std::vector<Place> place_in_chains(Team& team, const std::vector<Partners>& partners) {
  return Chains{team, partners}.place();
}

}  // namespace kmer
