// Verification that trusts no transport. A target tallies what it got. After the clock has stopped,
// each sender replays its keys and tallies what every target should have got from it. Tallies add
// up, so a target is right if the senders' tallies for it sum to its own.
//
// A sender may skip a target for which it had nothing. Losing both a pair's items and their tally
// would then go unseen, so also check the job's total count, which is known in advance.
#pragma once

#include <bit>
#include <cstddef>
#include <cstdint>
#include <optional>
#include <string>
#include <utility>
#include <vector>

#include "workload/patterns.hpp"
#include "workload/stream.hpp"
#include "workload/works.hpp"

namespace bench {

struct Tally {
  std::uint64_t count = 0;
  std::uint64_t key_sum = 0;
  std::uint64_t checksum = 0;  ///< Of the work: see works.hpp.
  std::uint64_t order = 0;     ///< A sum of sealed chains, or zero if order is not checked.

  void note(std::uint64_t key) {
    ++count;
    key_sum += key;
  }

  Tally& operator+=(const Tally& other) {
    count += other.count;
    key_sum += other.key_sum;
    checksum += other.checksum;
    order += other.order;
    return *this;
  }
};

/// A chain is a hash of one pair's keys that depends on their order. It starts from zero.
constexpr std::uint64_t extend_chain(std::uint64_t chain, std::uint64_t key) {
  return (std::rotl(chain, 29) + key) * 0x9fb21c651e98df25;
}

/// Ties a chain to its sender. An empty chain stays zero.
constexpr std::uint64_t seal_chain(std::uint64_t chain, int sender) {
  return weigh(static_cast<std::uint64_t>(sender), scramble(chain));
}

/// A target's chains, one for each sender.
class ArrivalOrder {
 public:
  explicit ArrivalOrder(int senders) : chains_(senders) {}

  /// Throws std::out_of_range if there is no such sender.
  void note(int sender, std::uint64_t key) {
    std::uint64_t& chain = chains_.at(sender);
    chain = extend_chain(chain, key);
  }

  std::uint64_t sealed() const {
    std::uint64_t sum = 0;
    for (std::size_t sender = 0; sender < chains_.size(); ++sender) {
      sum += seal_chain(chains_[sender], static_cast<int>(sender));
    }
    return sum;
  }

 private:
  std::vector<std::uint64_t> chains_;
};

/// What each target should have got from one sender.
class Expectations {
 public:
  Expectations(int sender, int targets, bool check_order)
      : sender_(sender), check_order_(check_order), by_target_(targets) {}

  /// Call it on the sender's keys in their order, all at once or in parts.
  template <typename Item, typename Work, typename Pattern>
  void replay(KeyStream keys, const Pattern& pattern) {
    for (; !keys.empty(); keys.pop()) {
      const Item item = Item::from_key(key_under(pattern, keys.front()));
      Tally& tally = by_target_[pattern.owner(item.key())];
      tally.note(item.key());
      tally.checksum += weigh(Work::position_of(item.key()), item.value());
      tally.order = extend_chain(tally.order, item.key());
    }
  }

  /// The tallies, by target.
  std::vector<Tally> finish() && {
    for (Tally& tally : by_target_) {
      tally.order = check_order_ ? seal_chain(tally.order, sender_) : 0;
    }
    return std::move(by_target_);
  }

 private:
  int sender_;
  bool check_order_;
  std::vector<Tally> by_target_;
};

/// What is wrong with a target, to follow "rank 3 ", or nothing if all is well.
inline std::optional<std::string> find_mismatch(const Tally& got, const Tally& expected) {
  if (got.count != expected.count) {
    return "got " + std::to_string(got.count) + " items, but its senders account for " +
           std::to_string(expected.count);
  }
  if (got.key_sum != expected.key_sum) return "got other keys than were sent to it";
  if (got.checksum != expected.checksum) return "holds other values than were sent to it";
  if (got.order != expected.order) return "got items out of order, or under the wrong sender";
  return std::nullopt;
}

}  // namespace bench
