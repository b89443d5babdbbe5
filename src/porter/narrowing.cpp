#include "porter/narrowing.hpp"

#include <algorithm>
#include <array>
#include <bit>
#include <cstring>

namespace relay {
namespace {

/// An escape costs what so many narrow items gain.
constexpr std::int64_t escape_cost = 16;
/// Narrowing ends when it has lost this much since it was at its best.
constexpr std::int64_t tolerated_loss = 2048;
/// What a change of form costs, there and back. A spell that gained less was a wrong guess.
constexpr std::int64_t cost_of_a_spell = 256 << 10;
constexpr int longest_streak = 4096;

constexpr std::size_t group_records = 8;

/// Widens whole groups out of `count` records, up to the first that may have an escape. Returns how
/// many records that was.
template <std::size_t TagBytes>
std::size_t widen_groups(const std::byte* narrow, std::size_t count, std::uint64_t constant,
                         std::byte* wide) {
  constexpr std::size_t narrow_bytes = detail::word_bytes + TagBytes;
  constexpr std::size_t wide_bytes = sizeof(detail::WordPair) + TagBytes;
  using Words = std::uint64_t __attribute__((vector_size(sizeof(detail::WordPair))));
  using Halves = std::uint32_t __attribute__((vector_size(sizeof(Words))));

  std::size_t done = 0;
  for (; done + group_records <= count; done += group_records) {
    __builtin_prefetch(narrow + detail::read_ahead_bytes);
    // Any processor can compare halves of words, and a false alarm only costs time.
    Halves may_be_escapes{};
#pragma GCC unroll 4
    for (std::size_t pair = 0; pair < group_records / 2; ++pair) {
      const Words firsts{detail::read_word(narrow), detail::read_word(narrow + narrow_bytes)};
      may_be_escapes |= std::bit_cast<Halves>(firsts) == std::uint32_t{detail::escape_word};
#pragma GCC unroll 2
      for (std::size_t index = 0; index < 2; ++index) {
        const Words item{firsts[index], constant};
        std::memcpy(wide, &item, sizeof item);
        std::memcpy(wide + sizeof item, narrow + detail::word_bytes, TagBytes);
        narrow += narrow_bytes;
        wide += wide_bytes;
      }
    }
    if ((may_be_escapes[0] | may_be_escapes[2]) != 0) break;
  }
  return done;
}

}  // namespace

void FormChooser::note_sample(std::uint64_t word) {
  if (is_narrow_) return;
  streak_ = word == constant_ ? streak_ + 1 : 1;
  constant_ = word;
  if (streak_ < streak_needed_) return;
  is_narrow_ = true;
  streak_ = 0;
  gain_ = greatest_gain_ = 0;
}

void FormChooser::note_window(const Form& form, std::size_t items, std::size_t escapes) {
  if (!is_narrow_ || form != this->form()) return;
  gain_ += static_cast<std::int64_t>(items) - escape_cost * static_cast<std::int64_t>(escapes);
  greatest_gain_ = std::max(greatest_gain_, gain_);
  if (greatest_gain_ - gain_ <= tolerated_loss) return;
  is_narrow_ = false;
  streak_needed_ = greatest_gain_ < cost_of_a_spell ? std::min(4 * streak_needed_, longest_streak)
                                                    : shortest_streak;
}

void write_escape(detail::WriteWindow& window, detail::WordPair item, detail::Tag tag,
                  std::size_t record_bytes) {
  for (const std::uint64_t word : {detail::escape_word, item.first, item.second}) {
    detail::write_record(window, &word, sizeof word, tag, record_bytes);
  }
}

Moved widen(std::span<const std::byte> records, const Cargo& cargo, const Form& form,
            std::span<std::byte> buffer) {
  constexpr std::array by_tag_bytes{widen_groups<0>, widen_groups<1>, widen_groups<2>};
  const auto widen_plain = by_tag_bytes[cargo.record_bytes - cargo.item_bytes];
  const std::size_t narrow_bytes = cargo.in(form).record_bytes;
  const std::size_t wide_bytes = cargo.record_bytes;
  const std::size_t room = (buffer.size() - detail::window_slack_bytes) / wide_bytes;
  const std::size_t total = records.size() / narrow_bytes;

  Moved moved;
  std::size_t records_read = 0;
  while (records_read < total && moved.items < room && !moved.is_cut_short) {
    const std::size_t plain =
        widen_plain(&records[moved.bytes], std::min(total - records_read, room - moved.items),
                    form.constant, &buffer[moved.items * wide_bytes]);
    moved.bytes += plain * narrow_bytes;
    moved.items += plain;

    const std::size_t limit = std::min(moved.items + group_records, room);
    const auto widen_one = [&](detail::WordPair item, detail::Tag tag) {
      if (moved.items == limit) return false;
      std::byte* const wide = &buffer[moved.items++ * wide_bytes];
      std::memcpy(wide, &item.first, sizeof item.first);
      std::memcpy(wide + sizeof item.first, &item.second, sizeof item.second);
      std::memcpy(wide + sizeof item, &tag, sizeof tag);
      return true;
    };
    const Moved singles = read_narrow(records.subspan(moved.bytes), cargo, form, widen_one);
    moved.bytes += singles.bytes;
    moved.is_cut_short = singles.is_cut_short;
    records_read = moved.bytes / narrow_bytes;
  }
  return moved;
}

}  // namespace relay
