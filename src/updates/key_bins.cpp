#include "updates/key_bins.hpp"

#include <algorithm>
#include <utility>

#include "relay/base/window.hpp"
#include "relay/updates/key.hpp"
#include "updates/run_kernels.hpp"

namespace relay::detail {
namespace {

using Word = std::uint64_t;

/// A shorter run would save little beside its header and its last record's padding.
constexpr std::size_t least_capacity = 16;
constexpr std::size_t words_in_a_line = 8;

/// Of the few largest, the one whose run leaves the least of its last record unused.
std::size_t best_capacity(std::size_t most, Bin bin, std::size_t record_bytes) {
  const auto records_a_key = [&](std::size_t keys) {
    const std::size_t records = (KeyRun::size_for(keys, bin) + record_bytes - 1) / record_bytes;
    return static_cast<double>(records) / static_cast<double>(keys);
  };
  return std::min({most, most - 1, most - 2}, [&](std::size_t one, std::size_t other) {
    return records_a_key(one) < records_a_key(other);
  });
}

}  // namespace

KeyBins::KeyBins(KeyIntake& intake, SharedPartitionMap map, Rank self, std::size_t record_bytes,
                 std::size_t memory_bytes)
    : intake_(intake),
      map_(std::move(map)),
      self_(self),
      record_bytes_(record_bytes),
      count_(map_->homes()),
      first_owner_(map_->owner_of(0)) {
  // Twice as many keys in all save a bit on each, however they are split into bins.
  const std::size_t keys = memory_bytes / sizeof(Word);
  const auto has_room_for_more = [&] {
    return 2 * count_ <= Bin::most && keys / (2 * count_) >= KeyRun::most_keys * 2 / 3;
  };
  while (count_ < Bin::fewest || has_room_for_more()) count_ *= 2;
  Word other = 0;
  while (other < map_->partitions() && map_->owner_of_partition(other) == first_owner_) ++other;
  if (other == map_->partitions() || count_ > Bin::most || keys / count_ < least_capacity) return;
  other_hash_ = first_hash_of(other, map_->partitions());
  capacity_ = best_capacity(std::min(keys / count_, KeyRun::most_keys), {0, count_}, record_bytes);
}

std::size_t KeyBins::memory_bound_bytes() const {
  return is_usable() ? count_ * (capacity_ * sizeof(Word) + 3) : 0;
}

void KeyBins::allocate() {
  hashes_.resize(count_ * capacity_);
  has_filled_.resize(count_);
  limits_.resize(count_);
  for (std::size_t bin = 0; bin < count_; ++bin) limits_[bin] = first_limit_of(bin);
  room_ = limits_;
}

std::uint8_t KeyBins::first_limit_of(std::size_t bin) const {
  const std::size_t least = capacity_ / 8;
  const Word random = hash_key(self_ << 32 | bin);
  return static_cast<std::uint8_t>(least + range_of(random, capacity_ - least + 1));
}

void KeyBins::sweep() {
  unswept_ = count_;
  sweeps_only_stale_ = false;
}

std::optional<KeyBins::Run> KeyBins::next_run() {
  if (room_.empty()) {
    if (intake_.size == 0) unswept_ = 0;
    if (intake_.size == 0) return std::nullopt;
    allocate();
  }
  if (!leaving_) bin_intake();
  if (!leaving_) leaving_ = next_to_sweep();
  if (!leaving_) return std::nullopt;
  return take_run();
}

/// A store that misses the cache holds up all later ones, and a prefetch does not. So the keys
/// first get their places, and are stored when those have been fetched.
void KeyBins::bin_intake() {
  RunKernels::fastest().hash(intake_.keys.data() + next_hashed_, intake_.size - next_hashed_);
  next_hashed_ = intake_.size;
  // In locals, since the compiler must assume that each store could change a member.
  const Word count = count_;
  const std::size_t capacity = capacity_;
  std::uint8_t* const room = room_.data();
  Word* const hashes = hashes_.data();
  const Word* const keys = intake_.keys.data();
  std::array<Word*, KeyIntake::capacity> words;
  const std::size_t first = next_binned_;
  std::size_t next = first;
  for (const std::size_t end = intake_.size; next < end;) {
    const std::size_t bin = range_of(keys[next], count);
    const std::size_t place = --room[bin];
    Word* const word = words[next++] = hashes + bin * capacity + place;
    __builtin_prefetch(word, /*for writing*/ 1);
    if (place > 1) [[likely]] {
      continue;
    }
    if (place == 0) {
      leaving_ = bin;
      has_filled_[bin] = true;
      break;
    }
    // It is coded when its next key comes.
    for (std::size_t index = 0; index < capacity; index += words_in_a_line) {
      __builtin_prefetch(word + index, /*for reading*/ 0, /*into the second level*/ 2);
    }
  }
#pragma GCC unroll 8
  for (std::size_t index = first; index < next; ++index) {
    *words[index] = keys[index];
    __builtin_prefetch(words[index] - 1, /*for reading*/ 0, /*into the second level*/ 2);
  }
  keys_binned_ += next - first;
  next_binned_ = static_cast<std::uint32_t>(next);
  if (next == intake_.size) intake_.size = next_hashed_ = next_binned_ = 0;
}

std::optional<std::size_t> KeyBins::next_to_sweep() {
  if (unswept_ == 0) {
    // By then, even keys have filled every bin.
    if (keys_binned_ - keys_by_last_sweep_ < 2 * count_ * capacity_) return std::nullopt;
    unswept_ = count_;
    sweeps_only_stale_ = true;
  }
  keys_by_last_sweep_ = keys_binned_;
  while (unswept_ > 0) {
    // Each process starts at a bin of its own, and jumps, or all would send to one node at a time.
    constexpr Word prime = 2'654'435'761;
    const std::size_t bin = (hash_key(self_) % count_ + --unswept_ * prime) % count_;
    const bool is_spared = sweeps_only_stale_ && has_filled_[bin];
    has_filled_[bin] = false;
    if (!is_spared && room_[bin] < limits_[bin]) return bin;
  }
  return std::nullopt;
}

KeyBins::Run KeyBins::take_run() {
  const std::size_t bin = leaving_.value();
  const bool was_full = has_filled_[bin];
  std::span<Word> hashes{&hashes_[bin * capacity_] + room_[bin],
                         std::size_t{limits_[bin]} - room_[bin]};
  const Rank owner = map_->owner_of(hashes.front());
  if (!map_->is_fresh() && map_->is_shared(range_of(hashes.front(), map_->homes()))) {
    const auto is_its_own = [&](Word hash) { return map_->owner_of(hash) == owner; };
    hashes = {hashes.begin(), std::partition(hashes.begin(), hashes.end(), is_its_own)};
  }
  const std::size_t bytes = KeyRun::encode(
      hashes, {bin, count_}, owner == first_owner_ ? other_hash_ : 0, record_bytes_, records_);
  keys_out_ += hashes.size();
  room_[bin] += static_cast<std::uint8_t>(hashes.size());
  if (room_[bin] == limits_[bin]) {
    leaving_.reset();
    room_[bin] = limits_[bin] =
        was_full ? static_cast<std::uint8_t>(capacity_) : first_limit_of(bin);
  }
  const bool is_plain = map_->owner_of(hash_key(read_word(records_.data()))) == owner;
  return {owner, std::span{records_}.first(bytes),
          is_plain ? bytes / record_bytes_ : hashes.size()};
}

}  // namespace relay::detail
