// A delta is the shard's checksum; for each block of 64 words its mask and the words that the mask
// names; and the bytes that fill no block.
#include "state/delta.hpp"

#include <algorithm>
#include <array>
#include <bit>
#include <cstring>
#include <span>

#include "channel/checksum.hpp"

namespace relay::state {
namespace {

using Word = std::uint64_t;

constexpr std::size_t block_words = 64;
constexpr std::size_t block_bytes = block_words * sizeof(Word);
constexpr std::size_t sampled_blocks = 16;

Word word_at(const char* bytes, std::size_t index) {
  Word word = 0;
  std::memcpy(&word, bytes + index * sizeof word, sizeof word);
  return word;
}

/// A base that is null has only zeros.
const char* block_of(const char* base, std::size_t block) {
  static const std::array<char, block_bytes> zeros{};
  return base != nullptr ? base + block * block_bytes : zeros.data();
}

Word mask_of(const char* base, std::string_view shard, std::size_t block) {
  const char* const before = block_of(base, block);
  const char* const after = shard.data() + block * block_bytes;
  if (std::memcmp(before, after, block_bytes) == 0) return 0;
  Word mask = 0;
  for (std::size_t word = block_words; word-- > 0;) {
    mask = 2 * mask + static_cast<Word>(word_at(before, word) != word_at(after, word));
  }
  return mask;
}

std::size_t count_changes(const ChangedWords& changes) {
  std::size_t count = 0;
  for (const Word mask : changes) count += std::popcount(mask);
  return count;
}

Word checksum_of(std::string_view shard) {
  return checksum(std::as_bytes(std::span{shard}), 0);
}

[[noreturn]] void report_misfit() {
  throw Error("the changes to a part of a commit do not fit the copy that is held of it");
}

std::optional<ChangedWords> compare(const char* base, std::string_view shard) {
  const std::size_t blocks = shard.size() / block_bytes;
  ChangedWords changes(std::min(blocks, sampled_blocks));
  for (std::size_t sample = 0; sample < changes.size(); ++sample) {
    changes[sample] = mask_of(base, shard, sample * blocks / changes.size());
  }
  if (!does_delta_pay(changes)) return std::nullopt;
  changes.resize(blocks);
  for (std::size_t block = 0; block < blocks; ++block) changes[block] = mask_of(base, shard, block);
  return changes;
}

void patch(const char* base, std::size_t size, std::string_view delta, detail::Bytes& shard) {
  const auto take = [&delta](std::size_t bytes) {
    if (bytes > delta.size()) report_misfit();
    const char* const taken = delta.data();
    delta.remove_prefix(bytes);
    return taken;
  };
  const Word expected = word_at(take(sizeof(Word)), 0);
  shard.clear();
  std::array<Word, block_words> words{};
  for (std::size_t block = 0; block < size / block_bytes; ++block) {
    std::memcpy(words.data(), block_of(base, block), block_bytes);
    Word mask = word_at(take(sizeof(Word)), 0);
    const char* const changed = take(std::popcount(mask) * sizeof(Word));
    for (std::size_t next = 0; mask != 0; mask &= mask - 1) {
      words[std::countr_zero(mask)] = word_at(changed, next++);
    }
    detail::put_each<Word>(shard, words);
  }
  shard.append(delta);
  if (checksum_of(shard) != expected) report_misfit();
}

}  // namespace

std::optional<ChangedWords> find_changes(std::string_view base, std::string_view shard) {
  if (base.size() != shard.size()) return std::nullopt;
  return compare(base.data(), shard);
}

void add_changes(ChangedWords& later, const ChangedWords& earlier) {
  for (std::size_t block = 0; block < later.size(); ++block) later[block] |= earlier.at(block);
}

bool does_delta_pay(const ChangedWords& changes) {
  return 4 * (count_changes(changes) + changes.size()) < 3 * block_words * changes.size();
}

void append_delta(detail::Bytes& bytes, std::string_view shard, const ChangedWords& changes) {
  detail::put(bytes, checksum_of(shard));
  const std::string_view rest = shard.substr(changes.size() * block_bytes);
  bytes.reserve(bytes.size() + (changes.size() + count_changes(changes)) * sizeof(Word) +
                rest.size());
  std::array<Word, 1 + block_words> record{};
  for (std::size_t block = 0; block < changes.size(); ++block) {
    std::size_t used = 0;
    record[used++] = changes[block];
    for (Word mask = changes[block]; mask != 0; mask &= mask - 1) {
      record[used++] = word_at(shard.data(), block * block_words + std::countr_zero(mask));
    }
    detail::put_each<Word>(bytes, std::span{record}.first(used));
  }
  bytes.append(rest);
}

void apply_delta(std::string_view base, std::string_view delta, detail::Bytes& shard) {
  patch(base.data(), base.size(), delta, shard);
}

std::optional<detail::Bytes> leave_out_zeros(std::string_view bytes) {
  const std::optional<ChangedWords> others = compare(nullptr, bytes);
  if (!others || !does_delta_pay(*others)) return std::nullopt;
  detail::Bytes packed;
  append_delta(packed, bytes, *others);
  return packed;
}

void put_back_zeros(std::size_t size, std::string_view packed, detail::Bytes& bytes) {
  patch(nullptr, size, packed, bytes);
}

}  // namespace relay::state
