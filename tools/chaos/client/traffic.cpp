#include "client/traffic.hpp"

#include <limits>

#include "record/record.hpp"

namespace chaos {
namespace {

constexpr int epochs_per_long_one = 40;
constexpr int most_items_in_short_epoch = 64;
/// One process in this many has only a few items in a long epoch.
constexpr int idle_one_in = 8;

/// A generation's first epoch is short, so that it soon shows that it works.
bool is_long(EpochMix epoch_mix, int epoch) {
  if (epoch == 1 || epoch_mix == EpochMix::short_only) return false;
  return epoch_mix == EpochMix::long_only || mix(epoch) % epochs_per_long_one == 0;
}

}  // namespace

std::string_view name_of(EpochMix epoch_mix) {
  if (epoch_mix == EpochMix::mixed) return "mixed";
  return epoch_mix == EpochMix::long_only ? "long" : "short";
}

Traffic::Traffic(const Workload& workload, int epoch, Rank self, int job_size, Seconds start)
    : workload_(workload), self_(self), job_size_(job_size), random_(mix(mix(epoch) + self)) {
  const bool is_idle = self != 0 && random_ % idle_one_in == 0;
  if (is_long(workload.mix, epoch) && !is_idle) {
    items_left_ = std::numeric_limits<Count>::max() - 1;
    stop_at_ = start + workload.push_time;
  } else {
    items_left_ = mix(random_) % most_items_in_short_epoch;
  }
  choose_target();
}

void Traffic::note_accepted() {
  if (final_targets_left_) {
    --*final_targets_left_;
  } else {
    --items_left_;
  }
  choose_target();
}

void Traffic::watch_clock(Seconds time) {
  // The item in hand still goes, so that a process stays blocked for as long as its route is.
  if (time >= stop_at_ && items_left_ > 1) items_left_ = 1;
}

void Traffic::announce_the_end() {
  if (!target_ || final_targets_left_) return;
  final_targets_left_ = job_size_;
  choose_target();
}

void Traffic::choose_target() {
  target_.reset();
  if (final_targets_left_) {
    if (*final_targets_left_ > 0) target_ = *final_targets_left_ - 1;
  } else if (items_left_ > 0) {
    const std::uint64_t draw = mix(++random_);
    const bool is_hot = (draw & 0xffff) * 100 >> 16 < workload_.hot_percent;
    target_ = is_hot ? job_size_ - 1 : ordinary_target(draw);
  }
}

Rank Traffic::ordinary_target(std::uint64_t draw) const {
  if (workload_.targets > 0) draw = mix(mix(self_) + (draw >> 32) % workload_.targets);
  return static_cast<Rank>((draw >> 32) * job_size_ >> 32);
}

}  // namespace chaos
