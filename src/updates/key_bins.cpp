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

void KeyBins::add_last(std::uint64_t hash) {
  if (const auto emptied = std::exchange(full_bin_, std::nullopt)) {
    sizes_[*emptied] = 0;
    was_sent_[*emptied] = true;
    ++bundles_since_sweep_;
  }
  if (try_add(hash)) return;
  full_bin_ = range_of(hash, count_);
  KeyBundle::Words& words = hashes_[*full_bin_].words;
  words.back() = hash;
  ++keys_taken_;
  sizes_[*full_bin_] = KeyBundle::keys;
  for (std::size_t index = 0; index < words.size(); index += 8) __builtin_prefetch(&words[index]);
  __builtin_prefetch(&owners_[*full_bin_]);
}

void KeyBins::take_turn(Stream stream, Clock::time_point now,
                        const std::function<bool(Rank owner, std::uint64_t key)>& send) {
  if (!may_hold_keys()) {
    if (needs_turn() && stream != Stream::has_ended && count_ <= KeyBundle::most_bins) start(now);
    return;
  }
  if (is_collecting_ && has_slowed(stream, now)) {
    is_collecting_ = false;
    unswept_ = count_;
  } else if (unswept_ == 0 && bundles_since_sweep_ >= 2 * count_) {
    // By now, even keys have filled nearly every bin.
    bundles_since_sweep_ = 0;
    unswept_ = count_;
  }
  for (; unswept_ > 0; --unswept_) {
    // Each process starts at its own bins, or all would send to one owner at a time.
    const std::size_t bin = (count_ * self_ / map_->ranks() + unswept_) % count_;
    const bool is_fresh = is_collecting_ && was_sent_[bin];
    was_sent_[bin] = false;
    if (is_fresh || sizes_[bin] == unused) continue;
    for (std::uint8_t& size = sizes_[bin]; size > 0; --size) {
      if (!send(owners_[bin], word_with_hash(hashes_[bin].words[size - 1]))) return;
      // Only now, since a bin whose first key is refused is still full.
      if (bin == full_bin_) full_bin_.reset();
    }
  }
}

void KeyBins::start(Clock::time_point now) {
  if (owners_.empty()) find_owners();
  is_collecting_ = true;
  singles_ = 0;
  bundles_since_sweep_ = 0;
  keys_by_last_check_ = keys_taken_;
  next_check_ = now + check_interval;
}

bool KeyBins::has_slowed(Stream stream, Clock::time_point now) {
  if (stream == Stream::has_ended) return true;
  has_waited_ = has_waited_ || stream == Stream::waits_for_room;
  if (now < next_check_) return false;
  next_check_ = now + check_interval;
  const std::uint64_t new_keys = keys_taken_ - std::exchange(keys_by_last_check_, keys_taken_);
  return !std::exchange(has_waited_, false) && new_keys < 4 * count_;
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
      if (map_->owner_of_partition(next) != owners_[bin]) sizes_[bin] = unused;
    }
  }
}

}  // namespace relay::detail
