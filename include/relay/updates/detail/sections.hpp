// The bytes of a shard, from format 5 on: sections, each of which expands to plain bytes.
//
// A container writes and reads only plain bytes. Plain values and lists of them are stored with
// the bits that they need: see src/updates/column_code.hpp.
#pragma once

#include <array>
#include <cstddef>
#include <cstdint>
#include <functional>
#include <span>
#include <string_view>

#include "relay/updates/detail/encoding.hpp"

namespace relay::detail {

enum class Section : std::uint8_t {
  /// What a whole shard of formats 1 to 4 has.
  entries,
  /// Keys and values in turn.
  changed,
  /// Keys.
  erased,
  /// Keys and sequences in turn, each of which goes on the end of its key's value.
  appended
};

inline constexpr std::array all_sections{Section::entries, Section::changed, Section::erased,
                                         Section::appended};

struct RecordShape {
  template <typename Key, typename Value>
  static RecordShape of(std::uint64_t ranks) {
    if constexpr (Item<Value>) {
      return {sizeof(Key), sizeof(Value), ranks};
    } else {
      using Element = typename Value::value_type;
      return {sizeof(Key), Item<Element> ? sizeof(Element) : 0, ranks, /*has_lists=*/true};
    }
  }

  std::size_t key_bytes = 0;
  /// Or those of a list's element. 0 if that differs in size too.
  std::size_t value_bytes = 0;
  /// Over which the keys are spread. It only helps to choose the code.
  std::uint64_t ranks = 1;
  /// Each value is a count of 64 bits, and that many elements.
  bool has_lists = false;
};

/// The same calls give the same bytes. A section's records may come back in another order.
class ShardWriter {
 public:
  /// What the core's own cache holds while a section is sorted.
  static constexpr std::size_t section_bytes = std::size_t{256} << 10;

  ShardWriter(Bytes& shard, const RecordShape& shape) : shard_(shard), shape_(shape) {}

  /// The caller appends whole records to it.
  Bytes& records(Section kind) {
    Bytes& waiting = waiting_[static_cast<std::size_t>(kind)];
    if (waiting.size() >= section_bytes) flush(kind);
    return waiting;
  }
  /// The same for whole records that lie together. Many of them are coded where they lie.
  void add_records(Section kind, std::string_view whole);
  /// A longer list would make its section too large to be coded.
  static constexpr std::size_t most_uncut_bytes = 2 * section_bytes;
  /// The record of a list of plain elements, cut into one of that kind and appended ones. Each is a
  /// section.
  void add_long_list(Section kind, std::string_view key, std::string_view elements);
  /// The record of a sequence, which is cut if need be. Returns its plain bytes.
  template <typename Element>
  std::size_t add_list(Section kind, const auto& key, std::span<const Element> elements) {
    if constexpr (Item<Element>) {
      if (elements.size_bytes() > most_uncut_bytes) [[unlikely]] {
        add_long_list(kind, encode(key),
                      {reinterpret_cast<const char*>(elements.data()), elements.size_bytes()});
        return sizeof key + sizeof(std::uint64_t) + elements.size_bytes();
      }
    }
    Bytes& waiting = records(kind);
    const std::size_t before = waiting.size();
    put_all(waiting, key, std::uint64_t{elements.size()});
    put_each(waiting, elements);
    return waiting.size() - before;
  }
  /// So that the shard is not copied while it grows by that many plain bytes.
  void reserve(std::size_t plain_bytes);
  /// A section of `head` and then values without keys, which keep their order.
  void add_values(std::string_view head, std::string_view values);
  /// A section that is stored as it is.
  void add_plain(Section kind, std::string_view plain);
  void finish();

 private:
  void flush(Section kind);
  RecordShape shape_of(Section kind) const;
  void add(Section kind, std::string_view head, std::string_view records, const RecordShape& shape);

  Bytes& shard_;
  RecordShape shape_;
  std::array<Bytes, all_sections.size()> waiting_;
};

/// It stops once visit() returns false, and returns whether it got to the end. Throws Error if the
/// bytes are not a ShardWriter's.
bool for_each_section(std::string_view shard,
                      const std::function<bool(Section kind, std::string_view plain)>& visit);

}  // namespace relay::detail
