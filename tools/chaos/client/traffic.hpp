// What one process pushes in one epoch: how much, and to whom.
#pragma once

#include <cstdint>
#include <optional>
#include <string_view>

#include "clock.hpp"
#include "ranks.hpp"
#include "record/item.hpp"

namespace chaos {

enum class EpochMix {
  mixed,       ///< A long one among every few dozen short ones.
  long_only,   ///< Faults strike mid-push, with buffers full.
  short_only,  ///< Faults strike in the endgame.
};

std::string_view name_of(EpochMix epoch_mix);

struct Workload {
  EpochMix mix = EpochMix::mixed;
  /// How long each process pushes in a long epoch.
  Seconds push_time = 0.25;
  /// The share of all items that goes to the last rank.
  unsigned hot_percent = 30;
  /// How many ranks, drawn once, a process sends its other items to. Zero for all.
  unsigned targets = 0;
};

class Traffic {
 public:
  /// In a long epoch too, some processes have only a few items.
  Traffic(const Workload& workload, int epoch, Rank self, int job_size, Seconds start);

  /// Where the next item goes. It stays the same until it is accepted.
  std::optional<Rank> target() const { return target_; }
  /// Whether that item says that this is the job's last epoch.
  bool is_final() const { return final_targets_left_.has_value(); }
  void note_accepted();

  /// Stops the ordinary items if their time is up.
  void watch_clock(Seconds time);
  /// Replaces what is left by one final item to every rank. Too late once target() is empty.
  void announce_the_end();

 private:
  void choose_target();
  Rank ordinary_target(std::uint64_t draw) const;

  Workload workload_;
  Rank self_;
  int job_size_;
  std::uint64_t random_;
  std::uint64_t items_left_ = 0;
  Seconds stop_at_ = never;
  std::optional<int> final_targets_left_;
  std::optional<Rank> target_;
};

}  // namespace chaos
