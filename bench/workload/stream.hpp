// The items of the main job, and the stream of keys that they are made from. An item follows from
// its key, and a key from the seed, the sender and a position, so a sender can replay its stream.
//
// Nothing in this folder depends on Relay: the yardsticks run the same workload.
#pragma once

#include <array>
#include <bit>
#include <cstddef>
#include <cstdint>

namespace bench {

/// One-to-one, and every bit of the result depends on every bit of `word`.
constexpr std::uint64_t scramble(std::uint64_t word) {
  word = (word ^ (word >> 30)) * 0xbf58476d1ce4e5b9;
  word = (word ^ (word >> 27)) * 0x94d049bb133111eb;
  return word ^ (word >> 31);
}

/// A run of one sender's keys, by the wyrand generator: one addition and one multiplication a key.
/// It is two words, so that a loop can keep it in registers.
class KeyStream {
 public:
  KeyStream(std::uint64_t seed, int sender, std::uint64_t length)
      : state_(scramble(scramble(seed) + static_cast<std::uint64_t>(sender))),
        end_(state_ + length * step) {}

  bool empty() const { return state_ == end_; }

  std::uint64_t front() const {
    const __uint128_t product = static_cast<__uint128_t>(state_) * (state_ ^ 0xe7037ed1a0b428db);
    return static_cast<std::uint64_t>(product >> 64) ^ static_cast<std::uint64_t>(product);
  }

  void pop() { state_ += step; }

  std::uint64_t size() const { return (end_ - state_) * inverse_step; }

  /// Removes the first `count` keys, or all if there are fewer, and returns them.
  KeyStream take(std::uint64_t count) {
    KeyStream taken = *this;
    if (count < size()) taken.end_ = state_ + count * step;
    state_ = taken.end_;
    return taken;
  }

 private:
  static constexpr std::uint64_t step = 0x9e3779b97f4a7c15;
  static constexpr std::uint64_t inverse_step = 0xf1de83e19937733d;
  static_assert(step * inverse_step == 1);

  std::uint64_t state_;
  std::uint64_t end_;
};

/// A key, then words of payload. At 16 bytes this is the main job's {key, value}.
template <std::size_t Bytes>
struct Update {
  static constexpr std::size_t word_count = Bytes / sizeof(std::uint64_t);

  std::array<std::uint64_t, word_count> words;

  static Update from_key(std::uint64_t key) {
    Update update;
    update.words[0] = key;
    for (std::size_t word = 1; word < word_count; ++word) {
      update.words[word] = key * (0xd1342543de82ef95 * (2 * word - 1));
    }
    return update;
  }

  std::uint64_t key() const { return words[0]; }

  /// What the target adds. It depends on all of the payload, so that none goes unchecked.
  std::uint64_t value() const {
    if constexpr (word_count == 1) return 1;
    std::uint64_t folded = 0;
    for (std::size_t word = 1; word < word_count; ++word) {
      folded += std::rotl(words[word], static_cast<int>(word - 1));
    }
    return folded;
  }
};

/// {a 62-bit k-mer, a count of 1}, as in real counting. The key is a hash of the k-mer, so that
/// none of the k-mer's bytes follows from its target.
struct KmerUpdate : Update<16> {
  static KmerUpdate from_key(std::uint64_t drawn) { return {{drawn >> 2, 1}}; }

  std::uint64_t key() const { return words[0] * 0xd1342543de82ef95; }
};

}  // namespace bench
