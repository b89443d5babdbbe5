// A section is a Heading, the bytes of its head, and the rest of its plain bytes or their code.
#include "relay/updates/detail/sections.hpp"

#include <cstring>

#include "updates/column_code.hpp"

namespace relay::detail {
namespace {

struct Heading {
  Section kind = Section::entries;
  std::uint8_t head_bytes = 0;
  /// Both are 0 unless the records are coded.
  std::uint16_t key_bytes = 0;
  std::uint16_t value_bytes = 0;
  std::uint16_t has_lists = 0;
  /// These two are without the head.
  std::uint64_t plain_bytes = 0;
  std::uint64_t stored_bytes = 0;
};

/// With larger ones, a section would have too few for a group of the code.
constexpr std::size_t most_record_bytes = ShardWriter::section_bytes / 32;
/// So that a damaged heading asks for little memory.
constexpr std::size_t most_coded_bytes = 4 * ShardWriter::section_bytes;

[[noreturn]] void report_damage() {
  throw Error("a section of a commit is not as Relay writes it");
}

}  // namespace

void ShardWriter::add_records(Section kind, std::string_view whole) {
  if (whole.size() < section_bytes / 8) {
    records(kind).append(whole);
    return;
  }
  flush(kind);
  add(kind, {}, whole, shape_of(kind));
}

void ShardWriter::add_long_list(Section kind, std::string_view key, std::string_view elements) {
  flush(kind);
  reserve(elements.size());
  const std::size_t step = (section_bytes + shape_.value_bytes - 1) / shape_.value_bytes;
  Bytes record;
  for (; !elements.empty(); kind = Section::appended) {
    const std::string_view some = elements.substr(0, step * shape_.value_bytes);
    record = key;
    put(record, std::uint64_t{some.size() / shape_.value_bytes});
    add(kind, {}, record.append(some), shape_of(kind));
    elements.remove_prefix(some.size());
  }
}

void ShardWriter::reserve(std::size_t plain_bytes) {
  // With headings, and a code that is tried and turns out larger. Untouched room takes no memory.
  const std::size_t bytes = shard_.size() + plain_bytes + plain_bytes / 64 + 2 * most_coded_bytes;
  if (plain_bytes > 0 && bytes > shard_.capacity()) shard_.reserve(bytes);
}

void ShardWriter::add_values(std::string_view head, std::string_view values) {
  add(Section::entries, head, values, {0, shape_.value_bytes, 1, shape_.has_lists});
}

void ShardWriter::add_plain(Section kind, std::string_view plain) {
  if (!plain.empty()) add(kind, {}, plain, {});
}

void ShardWriter::finish() {
  for (const Section kind : all_sections) flush(kind);
}

void ShardWriter::flush(Section kind) {
  Bytes& waiting = waiting_[static_cast<std::size_t>(kind)];
  if (waiting.empty()) return;
  add(kind, {}, waiting, shape_of(kind));
  waiting.clear();
}

RecordShape ShardWriter::shape_of(Section kind) const {
  if (kind == Section::erased) return {shape_.key_bytes, 0, shape_.ranks};
  return shape_.value_bytes > 0 ? shape_ : RecordShape{};
}

void ShardWriter::add(Section kind, std::string_view head, std::string_view records,
                      const RecordShape& shape) {
  const std::size_t start = shard_.size();
  Heading heading{.kind = kind,
                  .head_bytes = static_cast<std::uint8_t>(head.size()),
                  .plain_bytes = records.size()};
  put(shard_, heading);
  shard_.append(head);
  const std::size_t body = shard_.size();
  const std::size_t record_bytes = shape.key_bytes + shape.value_bytes;
  if (record_bytes > 0 && record_bytes <= most_record_bytes && !records.empty() &&
      records.size() <= most_coded_bytes) {
    append_columns(shard_, records, shape);
  }
  if (shard_.size() > body && shard_.size() < body + records.size()) {
    heading.key_bytes = static_cast<std::uint16_t>(shape.key_bytes);
    heading.value_bytes = static_cast<std::uint16_t>(shape.value_bytes);
    heading.has_lists = shape.has_lists ? 1 : 0;
  } else {
    shard_.resize(body);
    shard_.append(records);
  }
  heading.stored_bytes = shard_.size() - body;
  std::memcpy(&shard_[start], &heading, sizeof heading);
}

bool for_each_section(std::string_view shard,
                      const std::function<bool(Section kind, std::string_view plain)>& visit) {
  Bytes expanded;
  for (Reader reader{shard}; !reader.empty();) {
    const auto heading = reader.take<Heading>();
    if (heading.kind > all_sections.back()) report_damage();
    const std::string_view head = reader.take_bytes(heading.head_bytes);
    const std::string_view stored = reader.take_bytes(heading.stored_bytes);
    std::string_view plain{head.data(), head.size() + stored.size()};
    if (heading.key_bytes > 0 || heading.value_bytes > 0) {
      const RecordShape shape{heading.key_bytes, heading.value_bytes, 1, heading.has_lists != 0};
      if (heading.plain_bytes > most_coded_bytes ||
          shape.key_bytes + shape.value_bytes > most_record_bytes) {
        report_damage();
      }
      expanded.resize(head.size() + heading.plain_bytes);
      head.copy(expanded.data(), head.size());
      if (!expand_columns(stored, shape, std::span{expanded}.subspan(head.size()))) report_damage();
      plain = expanded;
    }
    if (!visit(heading.kind, plain)) return false;
  }
  return true;
}

}  // namespace relay::detail
