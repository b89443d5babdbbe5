// What the timed loop does to an item besides the work: nothing in a plain run, and the bookkeeping
// of --check-order and --latency otherwise.
#pragma once

#include <cstdint>
#include <optional>

#include "common/clock.hpp"
#include "relay/base/rank.hpp"
#include "relay_bench/settings.hpp"
#include "workload/tally.hpp"
#include "workload/wait_histogram.hpp"

namespace bench {

/// Compiles to nothing.
struct NoProbes {
  void before_push(auto& /*item*/) const {}
  void after_pull(auto& /*item*/, relay::Rank /*sender*/) {}
};

class Probes {
 public:
  Probes(const Settings& settings, int job_size)
      : timing_(settings.latency), sample_mask_(settings.lone ? 0 : one_in_1024) {
    if (settings.check_order) order_.emplace(job_size);
  }

  bool is_idle() const { return !timing_ && !order_; }

  /// A sampled item carries the time in place of its last word.
  template <typename Item>
  void before_push(Item& item) const {
    if (is_sampled(item.key())) item.words.back() = Clock::now().time_since_epoch().count();
  }

  /// Puts that word back, so that a sampled item is verified like any other.
  template <typename Item>
  void after_pull(Item& item, relay::Rank sender) {
    if (order_) order_->note(sender, item.key());
    if (is_sampled(item.key())) {
      waits_.add(Clock::now().time_since_epoch() - Clock::duration(item.words.back()));
      item.words.back() = Item::from_key(item.key()).words.back();
    }
  }

  std::uint64_t sealed_order() const { return order_ ? order_->sealed() : 0; }
  const WaitHistogram& waits() const { return waits_; }

 private:
  /// Bits of the key that choose neither its target nor its position in the work.
  static constexpr std::uint64_t one_in_1024 = std::uint64_t{1023} << 20;

  bool is_sampled(std::uint64_t key) const { return timing_ && (key & sample_mask_) == 0; }

  bool timing_;
  std::uint64_t sample_mask_;
  std::optional<ArrivalOrder> order_;
  WaitHistogram waits_;
};

}  // namespace bench
