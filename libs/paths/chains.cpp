// List contraction. In each round about a third of the segments, no two of them neighbours, drop
// out and link their neighbours to each other. The last segment of a chain then knows its place,
// and the rounds are undone in reverse: each segment learns its place from a former neighbour.
#include "paths/chains.hpp"

#include <algorithm>
#include <utility>

#include "crew/collectives.hpp"
#include "crew/hash.hpp"

namespace relay::paths {
namespace {

using crew::begin_epoch;
using crew::hash_of;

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

struct Placing {
  Place place;
  std::uint64_t cycle_length = 0;
};

/// A segment needs its reaches only until it has its place. Every k-mer may be a segment, and there
/// is no room for both.
union Knowledge {
  Knowledge() : reaches{} {}
  explicit Knowledge(const Placing& found) : placing(found) {}

  /// Those of a segment that has dropped out stay as they were then.
  std::array<Reach, 2> reaches;
  Placing placing;
};

class Chains {
 public:
  Chains(crew::Crew& crew, const std::vector<Partners>& partners)
      : crew_(crew), known_(crew.large_vector<Knowledge>(partners.size())) {
    for (std::size_t index = 0; index < partners.size(); ++index) {
      crew.tick();
      for (const int end : {front, back}) {
        const Port partner = partners[index][end];
        known_[index].reaches[end] =
            partner.exists() ? Reach{partner, 1, true} : Reach{port(index, end), 0, false};
      }
    }
  }

  std::vector<Place> place() && {
    for (std::size_t index = 0; index < known_.size(); ++index) {
      crew_.tick();
      if (!is_last(index)) contenders_.push_back(index);
    }
    while (add_up(crew_, contenders_.size()) > 0) contract();
    for (std::size_t index = 0; index < known_.size(); ++index) {
      crew_.tick();
      if (is_last(index)) known_[index] = Knowledge{placing_of_last(index)};
    }
    for (; !debts_by_round_.empty(); debts_by_round_.pop_back()) repay(debts_by_round_.back());
    crew_.return_freed_memory_if_limited();
    auto places = crew_.large_vector<Place>(known_.size());
    for (std::size_t index = 0; index < known_.size(); ++index) {
      crew_.tick();
      places[index] = known_[index].placing.place;
    }
    return places;
  }

 private:
  Port port(std::size_t index, int end) const { return {crew_.rank(), index, end}; }

  bool is_last(std::size_t index) const {
    const auto& [to_front, to_back] = known_[index].reaches;
    return to_front.is_open ? to_front.far == port(index, back) : !to_back.is_open;
  }

  /// Every process can draw it for any segment, and no two segments get the same.
  std::uint64_t lot_of(Port either_end) const {
    const std::uint64_t name =
        static_cast<std::uint64_t>(either_end.rank()) << 40 | either_end.index();
    return hash_of(hash_of(hash_of(name) + debts_by_round_.size()));
  }

  bool drops_out(std::size_t index) const {
    const std::uint64_t own = lot_of(port(index, front));
    return std::ranges::all_of(known_[index].reaches, [&](const Reach& reach) {
      return !reach.is_open || own < lot_of(reach.far);
    });
  }

  void contract() {
    std::vector<Debt>& debts = debts_by_round_.emplace_back();
    // Chosen beforehand, since arrivals change the reaches of those that stay.
    std::vector<std::size_t> leavers;
    std::erase_if(contenders_, [&](std::size_t index) {
      crew_.tick();
      if (!drops_out(index)) return false;
      leavers.push_back(index);
      return true;
    });
    auto epoch = begin_epoch<Extension>(crew_, [&](const Extension& extension, Rank) {
      Reach& reach = known_[extension.port.index()].reaches[extension.port.end()];
      if (extension.asks_for_place) debts.push_back({reach.far, extension.port});
      const Reach& more = extension.reach;
      reach = {more.far, reach.steps + more.steps, more.is_open};
    });
    for (const std::size_t index : leavers) {
      const std::array<Reach, 2>& reaches = known_[index].reaches;
      for (bool is_first = true; const int end : {front, back}) {
        if (!reaches[end].is_open) continue;
        const Port neighbour = reaches[end].far;
        epoch.send(neighbour.rank(), {neighbour, reaches[1 - end], std::exchange(is_first, false)});
      }
    }
    epoch.finish();
    std::erase_if(contenders_, [&](std::size_t index) { return is_last(index); });
    leavers = std::vector<std::size_t>{};
    contenders_ = std::vector(contenders_.begin(), contenders_.end());
  }

  Placing placing_of_last(std::size_t index) const {
    const std::array<Reach, 2>& reaches = known_[index].reaches;
    if (reaches[front].is_open)
      return {{.head = port(index, front), .is_on_cycle = true}, reaches[front].steps};
    const bool is_flipped = reaches[back].far < reaches[front].far;
    const Reach& to_head = reaches[is_flipped ? back : front];
    return {{to_head.far, to_head.steps, is_flipped}};
  }

  void repay(const std::vector<Debt>& debts) {
    auto epoch = begin_epoch<Repayment>(crew_, [&](const Repayment& other, Rank) {
      const std::size_t index = other.port.index();
      const std::uint64_t steps = known_[index].reaches[other.port.end()].steps;
      std::uint64_t position =
          other.position + (other.is_nearer_to_head ? steps : other.cycle_length - steps);
      if (other.cycle_length > 0) position %= other.cycle_length;
      const bool is_flipped = other.is_nearer_to_head == (other.port.end() == back);
      known_[index] = Knowledge{
          Placing{{other.head, position, is_flipped, other.cycle_length > 0}, other.cycle_length}};
    });
    for (const auto& [creditor, own] : debts) {
      const auto [place, cycle_length] = known_[own.index()].placing;
      epoch.send(creditor.rank(), {creditor, place.head, place.position, cycle_length,
                                   static_cast<bool>(place.is_flipped) == (own.end() == front)});
    }
    epoch.finish();
  }

  crew::Crew& crew_;
  std::vector<Knowledge> known_;
  /// The segments that have neither dropped out nor are the last of their chains.
  std::vector<std::size_t> contenders_;
  std::vector<std::vector<Debt>> debts_by_round_;
};

}  // namespace

std::vector<Place> place_in_chains(crew::Crew& crew, std::vector<Partners> partners) {
  Chains chains{crew, partners};
  partners = std::vector<Partners>{};
  return std::move(chains).place();
}

}  // namespace relay::paths
