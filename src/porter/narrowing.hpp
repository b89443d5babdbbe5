// Narrow blocks, for items of two words whose second is mostly the same. Such a block has that
// constant once, and its records hold only a first word and a tag. Any other item takes an *escape*
// of three records with its tag: detail::escape_word, its first word, and its second.
//
// Either form can carry any item. So the choice is only a guess about speed, which each porter
// makes alone, and a block keeps the form that it began with until it is full.
#pragma once

#include <cstddef>
#include <cstdint>
#include <span>

#include "link/link.hpp"
#include "relay/base/window.hpp"

namespace relay {

/// Goes narrow once some samples in a row have the same second word, and wide again once too many
/// items need an escape. It is slow to change its mind: while a porter's windows have different
/// forms, the processor can't predict which an item will meet.
class FormChooser {
 public:
  /// All wide forms are equal, or a gateway could not join its lanes' part-filled blocks.
  Form form() const { return is_narrow_ ? Form{true, constant_} : Form{}; }

  /// The second word of an item that opened a window.
  void note_sample(std::uint64_t word);
  /// What a window of that form held when it was sent.
  void note_window(const Form& form, std::size_t items, std::size_t escapes);

 private:
  static constexpr int shortest_streak = 4;

  bool is_narrow_ = false;
  std::uint64_t constant_ = 0;
  int streak_ = 0;
  int streak_needed_ = shortest_streak;
  /// What narrowing has gained since it last began, in items.
  std::int64_t gain_ = 0;
  std::int64_t greatest_gain_ = 0;
};

/// The window must be narrow and have room. It may be overrun, into its block's spare records.
void write_escape(detail::WriteWindow& window, detail::WordPair item, detail::Tag tag,
                  std::size_t record_bytes);

/// How far the front of some records was read.
struct Moved {
  std::size_t bytes = 0;
  std::size_t items = 0;
  /// They ended within an escape, as no sound writer's do.
  bool is_cut_short = false;
};

/// Calls take(item, tag) for each item until that returns false, which leaves the item unread. The
/// tag is not masked.
[[gnu::always_inline]] inline Moved read_narrow(std::span<const std::byte> records,
                                                const Cargo& cargo, const Form& form, auto take) {
  const std::size_t record_bytes = cargo.in(form).record_bytes;
  const std::size_t extra_bytes = Form::escape_extra_records * record_bytes;
  const std::uint64_t constant = form.constant;
  std::size_t escapes = 0;
  bool is_cut_short = false;

  const std::byte* next = records.data();
  for (const std::byte* const end = next + records.size(); next != end; next += record_bytes) {
    __builtin_prefetch(next + detail::read_ahead_bytes);
    const detail::Tag tag = detail::read_tag(next, detail::word_bytes, 0xffff);
    if (const std::uint64_t first = detail::read_word(next); first != detail::escape_word)
        [[likely]] {
      if (!take({first, constant}, tag)) break;
      continue;
    }
    is_cut_short = static_cast<std::size_t>(end - next) <= extra_bytes;
    if (is_cut_short) break;
    if (!take({detail::read_word(next + record_bytes), detail::read_word(next + extra_bytes)}, tag))
      break;
    next += extra_bytes;
    ++escapes;
  }
  const auto bytes = static_cast<std::size_t>(next - records.data());
  return {bytes, bytes / record_bytes - escapes * Form::escape_extra_records, is_cut_short};
}

/// Fills the front of `buffer` with wide records, and leaves the slack of a window after them.
Moved widen(std::span<const std::byte> records, const Cargo& cargo, const Form& form,
            std::span<std::byte> buffer);

}  // namespace relay
