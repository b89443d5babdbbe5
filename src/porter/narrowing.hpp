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
  Form form() const { return {is_narrow_, constant_}; }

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

/// Reads the items of narrow records one by one.
class NarrowReader {
 public:
  NarrowReader(std::span<const std::byte> records, std::size_t record_bytes, std::uint64_t constant)
      : next_(records.data()),
        end_(records.data() + records.size()),
        record_bytes_(record_bytes),
        constant_(constant) {}

  /// Calls take(item, tag) for each item until that returns false, which leaves the item unread.
  /// The tag is not masked.
  [[gnu::always_inline]] void read_while(auto take) {
    for (; next_ != end_; next_ += record_bytes_) {
      __builtin_prefetch(next_ + detail::read_ahead_bytes);
      const detail::Tag tag = detail::read_tag(next_, detail::word_bytes, 0xffff);
      if (const std::uint64_t first = detail::read_word(next_); first != detail::escape_word) {
        if (!take(detail::WordPair{first, constant_}, tag)) return;
        continue;
      }
      const std::size_t extra_bytes = Form::escape_extra_records * record_bytes_;
      is_cut_short_ = static_cast<std::size_t>(end_ - next_) <= extra_bytes;
      if (is_cut_short_) return;
      const detail::WordPair item{detail::read_word(next_ + record_bytes_),
                                  detail::read_word(next_ + extra_bytes)};
      if (!take(item, tag)) return;
      next_ += extra_bytes;
      ++escapes_;
    }
  }

  /// The first record that has not been read.
  const std::byte* next() const { return next_; }
  std::size_t escapes() const { return escapes_; }
  /// Whether the records ended within an escape, as no writer's do.
  bool is_cut_short() const { return is_cut_short_; }

 private:
  const std::byte* next_;
  const std::byte* end_;
  std::size_t record_bytes_;
  std::uint64_t constant_;
  std::size_t escapes_ = 0;
  bool is_cut_short_ = false;
};

}  // namespace relay
