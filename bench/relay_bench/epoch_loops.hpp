// The timed loops: one epoch of the main job, written as a user would write it. Each returns the
// count and the key sum of what this process pulled.
//
// A push stores bytes, which for all the compiler knows may change any object whose address is
// known elsewhere. So the keys, the pattern and the sums are local copies, which stay in registers.
#pragma once

#include <array>
#include <cstddef>
#include <span>

#include "common/clock.hpp"
#include "common/job_failed.hpp"
#include "relay/conveyor.hpp"
#include "relay_bench/probes.hpp"
#include "relay_bench/progress.hpp"
#include "workload/stream.hpp"
#include "workload/tally.hpp"

namespace bench {

template <typename Item, typename Pattern, typename Work, typename Probe>
class EpochLoops {
 public:
  EpochLoops(relay::Conveyor<Item>& conveyor, const Pattern& pattern, Work& work, Probe& probe,
             Progress& progress)
      : conveyor_(conveyor), pattern_(pattern), work_(work), probe_(probe), progress_(progress) {}

  /// One item a call: the project's headline number.
  Tally by_item(KeyStream keys) {
    Tally pulled;
    conveyor_.begin();
    while (still_working(conveyor_, keys.empty())) {
      keys = push_items(keys);
      pulled += pull_items();
      progress_.update(keys.size());
    }
    return pulled;
  }

  Tally by_span(KeyStream keys) {
    Batch batch;
    Tally pulled;
    conveyor_.begin();
    while (still_working(conveyor_, keys.empty() && batch.empty())) {
      keys = push_spans(keys, batch);
      pulled += pull_spans();
      progress_.update(keys.size());
    }
    return pulled;
  }

  /// Rank 0 pushes its keys with a rest between them that lets the job fall asleep. The others stay
  /// open until it sends them a farewell, since a closed process might hurry its buffers along.
  Tally one_at_a_time(KeyStream keys) {
    constexpr std::chrono::milliseconds rest{5};
    const relay::Job& job = conveyor_.job();
    relay::Rank farewells_left = job.rank() == 0 ? job.size() : 0;
    bool dismissed = false;
    Clock::time_point due = Clock::now() + rest;
    Tally pulled;
    conveyor_.begin();
    while (still_working(conveyor_, dismissed)) {
      if (Clock::now() >= due) {
        if (keys.empty()) {
          while (farewells_left > 0 && conveyor_.push(farewells_left - 1, farewell)) {
            --farewells_left;
          }
        } else if (KeyStream rest_of_keys = keys; push_items(rest_of_keys.take(1)).empty()) {
          keys = rest_of_keys;
          due = Clock::now() + rest;
        }
      }
      while (auto arrival = conveyor_.pull()) {
        if (arrival->item.words == farewell.words) {
          dismissed = true;
        } else {
          absorb(arrival->item, arrival->from, work_, pulled);
        }
      }
      progress_.update(keys.size());
    }
    return pulled;
  }

 private:
  static constexpr std::size_t span_items = 256;
  static constexpr Item farewell{};

  /// Items that have been made, of which those from `next` to `end` are not yet accepted.
  struct Batch {
    std::array<relay::Rank, span_items> targets;
    std::array<Item, span_items> items;
    std::size_t next = 0;
    std::size_t end = 0;

    bool empty() const { return next == end; }
  };

  /// Pushes until an item is refused, and returns the keys from that one on.
  [[gnu::noinline]] KeyStream push_items(KeyStream keys) {
    relay::Conveyor<Item>& conveyor = conveyor_;
    const Pattern pattern = pattern_;
    for (; !keys.empty(); keys.pop()) {
      Item item = Item::from_key(key_under(pattern, keys.front()));
      probe_.before_push(item);
      if (!conveyor.push(pattern.owner(item.key()), item)) break;
    }
    return keys;
  }

  [[gnu::noinline]] Tally pull_items() {
    relay::Conveyor<Item>& conveyor = conveyor_;
    Work& work = work_;
    Tally pulled;
    while (auto arrival = conveyor.pull()) absorb(arrival->item, arrival->from, work, pulled);
    return {pulled.count, pulled.key_sum};
  }

  [[gnu::noinline]] KeyStream push_spans(KeyStream keys, Batch& batch) {
    const Pattern pattern = pattern_;
    while (true) {
      const std::size_t waiting = batch.end - batch.next;
      batch.next += conveyor_.push(std::span(batch.targets).subspan(batch.next, waiting),
                                   std::span(batch.items).subspan(batch.next, waiting));
      if (!batch.empty() || keys.empty()) return keys;

      std::size_t made = 0;
      for (; made < span_items && !keys.empty(); ++made, keys.pop()) {
        const Item item = Item::from_key(key_under(pattern, keys.front()));
        batch.items[made] = item;
        batch.targets[made] = pattern.owner(item.key());
      }
      batch.next = 0;
      batch.end = made;
    }
  }

  [[gnu::noinline]] Tally pull_spans() {
    Work& work = work_;
    Tally pulled;
    while (const auto batch = conveyor_.pull_batch()) {
      for (auto [item, from] : batch) absorb(item, from, work, pulled);
    }
    return {pulled.count, pulled.key_sum};
  }

  [[gnu::always_inline]] void absorb(Item& item, relay::Rank sender, Work& work, Tally& pulled) {
    probe_.after_pull(item, sender);
    pulled.note(item.key());
    work.apply(item.key(), item.value());
  }

  relay::Conveyor<Item>& conveyor_;
  const Pattern& pattern_;
  Work& work_;
  Probe& probe_;
  Progress& progress_;
};

}  // namespace bench
