#include "porter/narrowing.hpp"

#include <algorithm>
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
  const std::size_t wide_bytes = cargo.record_bytes;
  std::byte* wide = buffer.data();
  const std::byte* const last = wide + buffer.size() - wide_bytes - detail::window_slack_bytes;
  return read_narrow(records, cargo, form, [&](detail::WordPair item, detail::Tag tag) {
    if (wide > last) return false;
    std::memcpy(wide, &item.first, sizeof item.first);
    std::memcpy(wide + sizeof item.first, &item.second, sizeof item.second);
    std::memcpy(wide + sizeof item, &tag, sizeof tag);
    wide += wide_bytes;
    return true;
  });
}

}  // namespace relay
