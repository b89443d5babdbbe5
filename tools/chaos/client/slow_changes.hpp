// Containers that change a little in each step, so that their commits are chains of pieces. Each
// process makes the changes to its own keys, and can tell its part after any number of steps.
#pragma once

#include <cstdint>
#include <map>
#include <vector>

#include "record/item.hpp"
#include "relay/relay.hpp"

namespace chaos {

class SlowChanges {
 public:
  SlowChanges(relay::Updates& updates, bool keeps_owners)
      : rank_(updates.job().rank()),
        map_(updates, {.conveyor = {.label = 2}}),
        lists_(updates),
        array_(updates, keys, {.conveyor = {.label = 1}, .keeps_owners = keeps_owners}) {}

  void take_step(std::uint64_t step) {
    for_each_change(step, [&](Kind kind, std::uint64_t key, std::uint64_t value) {
      if (kind == Kind::element) {
        if (std::uint64_t* const element = array_.local().find(key)) *element = value;
      } else if (map_.owner(key) == rank_) {
        if (kind == Kind::entry) map_.update(key, value);
        if (kind == Kind::addition) lists_.update(key, value);
        if (kind == Kind::erasure) map_.local().erase(key);
        if (kind == Kind::erasure) lists_.local().erase(key);
      }
    });
  }

  bool is_as_after(std::uint64_t steps) const {
    std::map<std::uint64_t, std::uint64_t> map;
    std::map<std::uint64_t, std::vector<std::uint64_t>> lists;
    std::vector<std::uint64_t> array(keys);
    for (std::uint64_t step = 0; step < steps; ++step) {
      for_each_change(step, [&](Kind kind, std::uint64_t key, std::uint64_t value) {
        if (kind == Kind::element) array[key] = value;
        if (map_.owner(key) != rank_) return;
        if (kind == Kind::entry) map[key] = value;
        if (kind == Kind::addition) lists[key].push_back(value);
        if (kind == Kind::erasure) map.erase(key);
        if (kind == Kind::erasure) lists.erase(key);
      });
    }
    bool is_right = has_just(map_, map) && has_just(lists_, lists);
    array_.local().for_each(
        [&](std::uint64_t index, std::uint64_t value) { is_right &= value == array[index]; });
    return is_right;
  }

 private:
  enum class Kind { element, entry, addition, erasure };

  static constexpr std::uint64_t keys = 300;

  /// The first step fills the containers. Later ones come back to a few keys, and leave some
  /// containers alone. Each has its erasures first, since those do not wait for the phase's end.
  static void for_each_change(std::uint64_t step, auto change) {
    for (const Kind kind : {Kind::erasure, Kind::element, Kind::entry, Kind::addition}) {
      const std::uint64_t seed = mix(4 * step + static_cast<std::uint64_t>(kind) + 1);
      const std::uint64_t count = step > 0 ? seed % 4 : kind == Kind::erasure ? 0 : keys;
      for (std::uint64_t number = 0; number < count; ++number) {
        const std::uint64_t key = step > 0 ? (mix(seed) + number) % 6 * 50 : number;
        change(kind, key, mix(seed + number) % 3);
      }
    }
  }

  static bool has_just(const auto& container, const auto& model) {
    bool is_same = container.local().size() == model.size();
    for (const auto& [key, value] : model) {
      const auto* const found = container.local().find(key);
      is_same = is_same && found != nullptr && *found == value;
    }
    return is_same;
  }

  relay::Rank rank_;
  relay::HashMap<std::uint64_t, std::uint64_t, relay::Assign> map_;
  relay::HashMap<std::uint64_t, std::vector<std::uint64_t>, relay::Append, std::uint64_t> lists_;
  relay::Array<std::uint64_t> array_;
};

}  // namespace chaos
