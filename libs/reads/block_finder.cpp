#include "reads/block_finder.hpp"

#include <algorithm>
#include <cstring>
#include <vector>

#include "reads/inflater.hpp"

namespace relay::reads {
namespace {

/// Several times the largest block that the usual compressors write.
constexpr std::size_t search_bytes = 1024 * 1024;
constexpr std::size_t trial_bytes = 16 * 1024;

/// The fields of RFC 1951, section 3.2.7. About one random place in a thousand passes.
bool may_be_header(__uint128_t bits) {
  const auto take = [&bits](int width) {
    const unsigned field = static_cast<unsigned>(bits) & ((1U << width) - 1);
    bits >>= width;
    return field;
  };
  constexpr unsigned own_codes = 2;
  constexpr unsigned max_extra_codes = 29;
  take(1);  // Whether it is the last block.
  if (take(2) != own_codes || take(5) > max_extra_codes || take(5) > max_extra_codes) return false;

  // The code in which the other codes are written must be complete.
  constexpr unsigned whole = 128;
  unsigned covered = 0;
  for (unsigned lengths = take(4) + 4; lengths > 0; --lengths) {
    const unsigned length = take(3);
    covered += length == 0 ? 0 : whole >> length;
  }
  return covered == whole;
}

bool is_text(char character) {
  return (character >= ' ' && character <= '~') || character == '\n' || character == '\r' ||
         character == '\t';
}

bool inflates_to_text(const File& file, std::uint64_t bit) {
  try {
    Inflater inflater{file, {bit, std::string(Inflater::window_bytes, 'N')}};
    std::vector<char> text(trial_bytes);
    for (std::span<char> room = text; !room.empty();) {
      const std::size_t bytes = inflater.read(room);
      if (bytes == 0) return false;
      room = room.subspan(bytes);
    }
    return std::ranges::all_of(text, is_text);
  } catch (const Malformed&) {
    return false;
  }
}

}  // namespace

std::optional<std::uint64_t> guess_block_start(crew::Attendant& attendant, const File& file,
                                               std::uint64_t offset) {
  std::vector<char> bytes(search_bytes);
  bytes.resize(file.read_at(offset, bytes));
  for (std::size_t at = 0; at + sizeof(__uint128_t) <= bytes.size(); ++at) {
    __uint128_t bits = 0;
    std::memcpy(&bits, &bytes[at], sizeof bits);
    for (int skipped = 0; skipped < 8; ++skipped) {
      const std::uint64_t bit = 8 * (offset + at) + skipped;
      if (!may_be_header(bits >> skipped)) continue;
      attendant.attend();
      if (inflates_to_text(file, bit)) return bit;
    }
  }
  return std::nullopt;
}

}  // namespace relay::reads
