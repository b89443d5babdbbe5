#include "relay/updates/detail/key_bins.hpp"

#include <utility>

#include "relay/updates/key.hpp"

namespace relay::detail {

void KeyBins::begin_phase(SharedPartitionMap map) {
  singles_ = 0;
  if (map == map_) return;
  map_ = std::move(map);
  owners_.clear();
  count_ = map_->homes();
  while (count_ < KeyBundle::fewest_bins) count_ *= 2;
}

std::size_t KeyBins::memory_bound_bytes() const {
  return count_ * (sizeof(Hashes) + sizeof(Rank) + 2);
}

KeyBundle KeyBins::complete_with(std::uint64_t hash) {
  const std::uint64_t bin = range_of(hash, count_);
  hashes_[bin].words.back() = hash;
  return KeyBundle::encode(hashes_[bin].words, bin, count_);
}

void KeyBins::note_sent(std::uint64_t hash) {
  const std::uint64_t bin = range_of(hash, count_);
  sizes_[bin] = 0;
  was_sent_[bin] = true;
  ++bundles_since_sweep_;
}

void KeyBins::take_turn(bool is_ending, Clock::time_point now,
                        const std::function<bool(Rank owner, std::uint64_t key)>& send) {
  if (!may_hold_keys()) {
    if (needs_turn() && !is_ending && count_ <= KeyBundle::most_bins) start(now);
    return;
  }
  if (is_collecting_ && (is_ending || (unswept_ == 0 && now >= next_sweep_))) {
    const bool is_fast = std::exchange(bundles_since_sweep_, 0) >= count_ / 4;
    is_collecting_ = is_fast && !is_ending;
    unswept_ = count_;
    next_sweep_ = now + sweep_interval;
  }
  for (; unswept_ > 0; --unswept_) {
    // Each process starts at its own bins, or all would send to one owner at a time.
    const std::size_t bin = (count_ * self_ / map_->ranks() + unswept_) % count_;
    const bool is_fresh = is_collecting_ && was_sent_[bin];
    was_sent_[bin] = false;
    if (is_fresh || owners_[bin] == several_owners) continue;
    for (std::uint8_t& size = sizes_[bin]; size > 0; --size) {
      if (!send(owners_[bin], word_with_hash(hashes_[bin].words[size - 1]))) return;
    }
  }
}

void KeyBins::start(Clock::time_point now) {
  if (owners_.empty()) find_owners();
  is_collecting_ = true;
  singles_ = 0;
  next_sweep_ = now + sweep_interval;
}

void KeyBins::find_owners() {
  hashes_.resize(count_);
  sizes_.assign(count_, 0);
  was_sent_.assign(count_, false);
  owners_.resize(count_);
  const std::uint64_t partitions = std::uint64_t{map_->homes()} << map_->partition_bits();
  for (std::uint64_t bin = 0; bin < count_; ++bin) {
    const std::uint64_t first = bin * partitions / count_;
    owners_[bin] = map_->owner_of_partition(first);
    for (std::uint64_t next = first + 1; next < (bin + 1) * partitions / count_; ++next) {
      if (map_->owner_of_partition(next) != owners_[bin]) owners_[bin] = several_owners;
    }
    // So that try_add() refuses.
    if (owners_[bin] == several_owners) sizes_[bin] = KeyBundle::keys;
  }
}

}  // namespace relay::detail
