// The timed loop of --combine: the main job through a mailbox, with a combiner in front of it.
#pragma once

#include <cstdint>
#include <utility>

#include "common/job_failed.hpp"
#include "relay/updates/combiner.hpp"
#include "relay/updates/mailbox.hpp"
#include "relay_bench/progress.hpp"
#include "workload/patterns.hpp"
#include "workload/stream.hpp"
#include "workload/tally.hpp"

namespace bench {

/// A 16-byte update whose value counts, in its low bits, the updates that were added into it. So a
/// target can tally every update, merged or not, without taking the combiner's word for it.
struct CountedUpdate : Update<16> {
  static constexpr int count_bits = 24;

  static CountedUpdate from_key(std::uint64_t key) {
    return {{key, (Update::from_key(key).value() << count_bits) + 1}};
  }

  std::uint64_t count() const { return value() % (1 << count_bits); }
};

template <typename Pattern, typename Work>
class CombinedEpochs {
 public:
  CombinedEpochs(const relay::Job& job, const relay::ConveyorOptions& options,
                 const Pattern& pattern, Work& work)
      : pattern_(pattern),
        updates_(job),
        mailbox_(updates_,
                 [this, &work](const CountedUpdate& update, relay::Rank /*from*/) {
                   got_.count += update.count();
                   got_.key_sum += update.count() * update.key();
                   work.apply(update.key(), update.value());
                 },
                 {.conveyor = options, .overflow_bytes = 0}),
        combiner_(updates_, [this](std::uint64_t key, std::uint64_t value) {
          mailbox_.send(pattern_.owner(key), {{key, value}});
        }) {}

  /// Returns the count and the key sum of the updates that came here. Throws JobFailed.
  Tally run(KeyStream keys, Progress& progress) {
    constexpr std::uint64_t part_items = 1 << 16;
    while (!keys.empty() && !updates_.failure()) {
      send(keys.take(part_items));
      progress.update(keys.size());
    }
    barrier();
    return std::exchange(got_, {});
  }

  void barrier() {
    if (updates_.finish() == relay::Status::failed) throw JobFailed(updates_.failure().value());
  }

  relay::Statistics statistics() const {
    relay::Statistics statistics = mailbox_.statistics();
    statistics.memory_bound_bytes = updates_.memory_bound_bytes();
    return statistics;
  }

 private:
  [[gnu::noinline, gnu::flatten]] void send(KeyStream keys) {
    const Pattern pattern = pattern_;
    for (; !keys.empty(); keys.pop()) {
      const auto update = CountedUpdate::from_key(key_under(pattern, keys.front()));
      if (combiner_.absorb(update.key(), update.value())) continue;
      mailbox_.send(pattern.owner(update.key()), update);
    }
  }

  const Pattern& pattern_;
  Tally got_;
  relay::Updates updates_;
  relay::Mailbox<CountedUpdate> mailbox_;
  relay::Combiner<std::uint64_t, std::uint64_t> combiner_;
};

}  // namespace bench
