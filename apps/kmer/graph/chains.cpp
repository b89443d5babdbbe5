// List contraction. In each round about a third of the segments, no two of them neighbours, drop
// out and link their neighbours to each other. The last segment of a chain then knows its place,
// and the rounds are undone in reverse: each segment learns its place from a former neighbour.
#include "graph/chains.hpp"

#include <algorithm>
#include <utility>

#include "dna/hash.hpp"
#include "system/memory_gate.hpp"
#include "team/collectives.hpp"

namespace kmer {
namespace {

/// What a segment knows of its chain in one direction.
struct Reach {
  /// The near end of the next segment that has not dropped out. If there is none, the reach is
  /// closed, and this is the outer end of the chain.
  Port far;
  std::uint64_t steps : 63 = 0;
  bool is_open : 1 = false;
};

/// "Lengthen your reach from this end by mine."
struct Extension {
  Port port;
  Reach reach;
  bool asks_for_place = false;
};

/// The end of a segment that has dropped out, and the end of its neighbour that faced it.
struct Debt {
  Port creditor;
  Port own;
};

/// "I was your neighbour at this end, and this is my place."
struct Repayment {
  Port port;
  Port head;
  std::uint64_t position = 0;
  std::uint64_t cycle_length = 0;
  bool is_nearer_to_head = false;
};

class Chains {
 public:
  Chains(Team& team, const std::vector<Partners>& partners)
      : team_(team), reaches_(gated_vector<std::array<Reach, 2>>(partners.size())) {
    for (std::size_t index = 0; index < partners.size(); ++index) {
      team.tick();
      for (const int end : {front, back}) {
        const Port partner = partners[index][end];
        reaches_[index][end] =
            partner.exists() ? Reach{partner, 1, true} : Reach{port(index, end), 0, false};
      }
      if (!is_last(index)) contenders_.push_back(index);
    }
  }

  std::vector<Place> place() && {
    while (add_up(team_, contenders_.size()) > 0) contract();
    contenders_ = std::vector<std::size_t>{};
    places_ = gated_vector<Place>(reaches_.size());
    cycle_lengths_ = gated_vector<std::uint64_t>(reaches_.size());
    for (std::size_t index = 0; index < reaches_.size(); ++index) {
      team_.tick();
      if (is_last(index)) place_last(index);
    }
    for (; !debts_by_round_.empty(); debts_by_round_.pop_back()) repay(debts_by_round_.back());
    return std::move(places_);
  }

 private:
  Port port(std::size_t index, int end) const { return {team_.rank(), index, end}; }

  bool is_last(std::size_t index) const {
    const auto& [to_front, to_back] = reaches_[index];
    return to_front.is_open ? to_front.far == port(index, back) : !to_back.is_open;
  }

  /// Every process can draw it for any segment, and no two segments get the same.
  std::uint64_t lot_of(Port either_end) const {
    const Narrow name = static_cast<Narrow>(either_end.rank()) << 40 | either_end.index();
    return hash_of(hash_of(hash_of(name) + debts_by_round_.size()));
  }

  bool drops_out(std::size_t index) const {
    const std::uint64_t own = lot_of(port(index, front));
    return std::ranges::all_of(reaches_[index], [&](const Reach& reach) {
      return !reach.is_open || own < lot_of(reach.far);
    });
  }

  void contract() {
    std::vector<Debt>& debts = debts_by_round_.emplace_back();
    // Chosen beforehand, since arrivals change the reaches of those that stay.
    std::vector<std::size_t> leavers;
    std::erase_if(contenders_, [&](std::size_t index) {
      team_.tick();
      if (!drops_out(index)) return false;
      leavers.push_back(index);
      return true;
    });
    auto epoch = begin_epoch<Extension>(team_, [&](const Extension& extension, relay::Rank) {
      Reach& reach = reaches_[extension.port.index()][extension.port.end()];
      if (extension.asks_for_place) debts.push_back({reach.far, extension.port});
      const Reach& more = extension.reach;
      reach = {more.far, reach.steps + more.steps, more.is_open};
    });
    for (const std::size_t index : leavers) {
      const std::array<Reach, 2>& reaches = reaches_[index];
      for (bool is_first = true; const int end : {front, back}) {
        if (!reaches[end].is_open) continue;
        const Port neighbour = reaches[end].far;
        epoch.send(neighbour.rank(), {neighbour, reaches[1 - end], std::exchange(is_first, false)});
      }
    }
    epoch.finish();
    std::erase_if(contenders_, [&](std::size_t index) { return is_last(index); });
  }

  void place_last(std::size_t index) {
    const std::array<Reach, 2>& reaches = reaches_[index];
    if (reaches[front].is_open) {
      places_[index] = {.head = port(index, front), .is_on_cycle = true};
      cycle_lengths_[index] = reaches[front].steps;
      return;
    }
    const bool is_flipped = reaches[back].far < reaches[front].far;
    const Reach& to_head = reaches[is_flipped ? back : front];
    places_[index] = {to_head.far, to_head.steps, is_flipped};
  }

  void repay(const std::vector<Debt>& debts) {
    auto epoch = begin_epoch<Repayment>(team_, [&](const Repayment& other, relay::Rank) {
      const std::size_t index = other.port.index();
      const std::uint64_t steps = reaches_[index][other.port.end()].steps;
      std::uint64_t position =
          other.position + (other.is_nearer_to_head ? steps : other.cycle_length - steps);
      if (other.cycle_length > 0) position %= other.cycle_length;
      const bool is_flipped = other.is_nearer_to_head == (other.port.end() == back);
      places_[index] = {other.head, position, is_flipped, other.cycle_length > 0};
      cycle_lengths_[index] = other.cycle_length;
    });
    for (const auto& [creditor, own] : debts) {
      const Place& place = places_[own.index()];
      epoch.send(creditor.rank(),
                 {creditor, place.head, place.position, cycle_lengths_[own.index()],
                  place.is_flipped == (own.end() == front)});
    }
    epoch.finish();
  }

  Team& team_;
  /// Those of a segment that has dropped out stay as they were then.
  std::vector<std::array<Reach, 2>> reaches_;
  /// The segments that have neither dropped out nor are the last of their chains.
  std::vector<std::size_t> contenders_;
  std::vector<std::vector<Debt>> debts_by_round_;
  std::vector<Place> places_;
  std::vector<std::uint64_t> cycle_lengths_;
};

}  // namespace

std::vector<Place> place_in_chains(Team& team, std::vector<Partners> partners) {
  Chains chains{team, partners};
  partners = std::vector<Partners>{};
  return std::move(chains).place();
}

}  // namespace kmer
