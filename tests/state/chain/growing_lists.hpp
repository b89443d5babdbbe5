// Keyed lists that are many enough to be packed, and get a few more elements in each phase.
#pragma once

#include <algorithm>
#include <cstdint>
#include <span>
#include <unordered_map>
#include <vector>

#include "record/item.hpp"
#include "relay/relay.hpp"

class GrowingLists {
 public:
  explicit GrowingLists(relay::Updates& updates) : job_(updates.job()), lists_(updates) {}

  bool is_packed() const { return lists_.local().is_packed(); }
  void unpack() { static_cast<void>(lists_.local().find(0)); }

  /// One process appends all of a list's elements, so they ascend.
  void take_step(std::uint64_t step) {
    for (std::uint32_t element = elements_after(step); element < elements_after(step + 1);
         ++element) {
      if (key_of(element) % job_.size() == static_cast<std::uint64_t>(job_.rank()))
        lists_.append(key_of(element), element);
    }
  }

  bool is_as_after(std::uint64_t steps) const {
    std::unordered_map<std::uint64_t, std::vector<std::uint32_t>> model;
    for (std::uint32_t element = 0; element < elements_after(steps); ++element) {
      if (lists_.owner(key_of(element)) == job_.rank()) model[key_of(element)].push_back(element);
    }
    bool is_same = lists_.local().size() == model.size();
    lists_.local().for_each_list([&](std::uint64_t key, std::span<const std::uint32_t> list) {
      is_same = is_same && std::ranges::equal(list, model[key]);
    });
    return is_same;
  }

 private:
  /// Every fourth step adds nothing.
  static std::uint32_t elements_after(std::uint64_t steps) {
    return steps == 0 ? 0 : static_cast<std::uint32_t>(1'500'000 + 5000 * (steps - steps / 4));
  }
  static std::uint64_t key_of(std::uint32_t element) { return chaos::mix(element) % 500'000; }

  relay::Job job_;
  relay::KeyedLists<std::uint64_t, std::uint32_t> lists_;
};
