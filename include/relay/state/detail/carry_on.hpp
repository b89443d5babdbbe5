// A trial: a slice sets aside the updates for owners that take nothing, and carries on with the
// others. RELAY_TRIAL_CARRY_ON switches it on. It is off because its memory has no bound. See
// journal/272-carrying-on-during-the-timeout.md.
#pragma once

#include <chrono>
#include <deque>
#include <utility>
#include <vector>

#include "relay/updates/updates.hpp"

namespace relay::detail {

template <typename Target, typename Key, typename Argument>
class CarryOn {
 public:
  CarryOn(Target& container, Updates& updates)
      : container_(container), updates_(updates), by_owner_(updates.job().size()) {}

  auto& local() { return container_.local(); }

  /// Each owner still gets a prefix of its updates, so receipts hold.
  void update(const Key& key, const Argument& argument) {
    auto& set_aside = by_owner_[container_.owner(key)];
    if (!set_aside.empty() || !send_patiently(key, argument)) set_aside.emplace_back(key, argument);
  }

  void finish() {
    for (bool is_any_left = true; is_any_left && !updates_.failure(); updates_.progress()) {
      is_any_left = false;
      for (auto& left : by_owner_) {
        while (!left.empty() && container_.try_update(left.front().first, left.front().second)) {
          left.pop_front();
        }
        is_any_left |= !left.empty();
      }
    }
  }

 private:
  using Clock = std::chrono::steady_clock;
  static constexpr std::chrono::milliseconds patience{500};

  bool send_patiently(const Key& key, const Argument& argument) {
    if (container_.try_update(key, argument)) return true;
    for (const auto due = Clock::now() + patience; Clock::now() < due; updates_.progress()) {
      if (updates_.failure() || container_.try_update(key, argument)) return true;
    }
    return false;
  }

  Target& container_;
  Updates& updates_;
  std::vector<std::deque<std::pair<Key, Argument>>> by_owner_;
};

}  // namespace relay::detail
