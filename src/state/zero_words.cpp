// Each block of 64 words becomes a mask and the words that the mask names. Then come the bytes that
// fill no block.
#include "state/zero_words.hpp"

#include <algorithm>
#include <array>
#include <bit>
#include <cstdint>
#include <cstring>
#include <span>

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

bool does_it_pay(std::size_t packed_bytes, std::size_t bytes) {
  return 4 * packed_bytes < 3 * bytes;
}

bool does_a_sample_pay(std::string_view bytes) {
  const std::size_t blocks = bytes.size() / block_bytes;
  const std::size_t samples = std::min(blocks, sampled_blocks);
  std::size_t words = samples;
  for (std::size_t sample = 0; sample < samples; ++sample) {
    const char* const block = &bytes[sample * blocks / samples * block_bytes];
    for (std::size_t word = 0; word < block_words; ++word)
      words += word_at(block, word) != 0 ? 1 : 0;
  }
  return does_it_pay(words * sizeof(Word), samples * block_bytes);
}

}  // namespace

std::optional<detail::Bytes> leave_out_zeros(std::string_view bytes) {
  if (!does_a_sample_pay(bytes)) return std::nullopt;
  detail::Bytes packed;
  std::string_view rest = bytes;
  for (; rest.size() >= block_bytes; rest.remove_prefix(block_bytes)) {
    std::array<Word, 1 + block_words> record;
    Word mask = 0;
    std::size_t used = 1;
    for (std::size_t word = 0; word < block_words; ++word) {
      record[used] = word_at(rest.data(), word);
      const Word is_kept = record[used] != 0 ? 1 : 0;
      mask |= is_kept << word;
      used += is_kept;
    }
    record[0] = mask;
    detail::put_each<Word>(packed, std::span{record}.first(used));
  }
  packed.append(rest);
  if (!does_it_pay(packed.size(), bytes.size())) return std::nullopt;
  return packed;
}

void put_back_zeros(std::size_t size, std::string_view packed, detail::Bytes& bytes) {
  detail::Reader reader{packed};
  bytes.clear();
  for (std::size_t block = 0; block < size / block_bytes; ++block) {
    std::array<Word, block_words> words{};
    for (auto mask = reader.take<Word>(); mask != 0; mask &= mask - 1) {
      reader.take_into(words[std::countr_zero(mask)]);
    }
    detail::put_each<Word>(bytes, words);
  }
  bytes.append(reader.take_bytes(size % block_bytes));
  if (!reader.empty()) throw Error("a message of a commit is longer than it says");
}

}  // namespace relay::state
