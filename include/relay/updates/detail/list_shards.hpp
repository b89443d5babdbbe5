// How keyed lists are saved while they are packed. Runs never change, so nothing need be compared:
// what is new since the last commit is in runs of its own.
#pragma once

#include <cstddef>
#include <cstdint>
#include <optional>
#include <span>
#include <string_view>
#include <vector>

#include "relay/updates/detail/loaded_rows.hpp"
#include "relay/updates/detail/map_shards.hpp"
#include "relay/updates/detail/packed_lists.hpp"
#include "relay/updates/detail/shared_bytes.hpp"

namespace relay::detail {

template <typename Part>
class ListShards : public MapShards<Part> {
  using Unpacked = MapShards<Part>;

 public:
  static std::uint64_t plain_bytes(Part& part) {
    return part.is_packed() ? part.packed_bytes() : Unpacked::plain_bytes(part);
  }

  static void save(Part& part, std::size_t shard, std::size_t shards, ShardWriter& writer) {
    if (!part.is_packed()) return Unpacked::save(part, shard, shards, writer);
    for (const SharedBytes& run : part.runs(shard, shards, RunAge::oldest))
      put_rows(run.bytes, Section::entries, writer);
    // All entries must be written before what is appended to them.
    writer.finish();
    for (const SharedBytes& run : part.runs(shard, shards, RunAge::later))
      put_rows(run.bytes, Section::appended, writer);
    put_long_rows(long_rows(part, shard, shards, RunAge::later), writer);
  }

  /// While the seal holds, every piece after the first has come from here. A key has the same shard
  /// in each, so those that are replaced need only be put in front.
  static std::optional<std::uint64_t> save_changes(Part& part, const Chain& chain,
                                                   std::span<Bytes> shards) {
    if (!part.is_packed()) return Unpacked::save_changes(part, chain, shards);
    if (!chain.has_last_seal || !part.has_only_grown()) {
      // A comparison unpacks the lists for good, so it is only for the question whether any
      // differs.
      return chain.most_bytes == 0 ? Unpacked::save_changes(part, chain, shards) : std::nullopt;
    }
    std::uint64_t bytes = chain.replaced_plain_bytes;
    for (const SharedBytes& run : part.runs(0, 1, RunAge::since_seal)) bytes += run.bytes.size();
    bytes += bytes_of(long_rows(part, 0, 1, RunAge::since_seal));
    if (bytes > chain.most_bytes) return std::nullopt;
    for (std::size_t shard = 0; shard < shards.size(); ++shard) {
      for (std::size_t next = shard; next < chain.replaced.size(); next += shards.size())
        shards[shard].append(chain.replaced[next]);
      ShardWriter writer{shards[shard], Unpacked::shape_of(part)};
      for (const SharedBytes& run : part.runs(shard, shards.size(), RunAge::since_seal))
        put_rows(run.bytes, Section::appended, writer);
      put_long_rows(long_rows(part, shard, shards.size(), RunAge::since_seal), writer);
      writer.finish();
    }
    return bytes;
  }

  /// As clear(), where the operation only appends, and so works on packed lists too.
  static void clear_for_appends(Part& part, std::uint64_t entries, std::uint64_t slot_order) {
    const bool packs = entries >= least_packed_entries;
    Unpacked::clear(part, packs ? 0 : entries, slot_order);
    auto& table = part.buffered_table().caught_up();
    table.allow_loading();
    if (packs && table.may_pack()) table.begin_loading();
  }

  static void deal(Part& part, Reader plain, const Dealing& dealing) {
    if (!loads_rows(part, dealing.kind, plain)) return Unpacked::deal(part, plain, dealing);
    while (!plain.empty()) {
      const std::string_view row = Unpacked::take_record(plain, dealing.kind);
      const Rank owner = part.place_of(decode<Key>(row)).owner;
      if (owner == dealing.self) {
        load_row(part, dealing.kind, row);
      } else {
        dealing.by_owner[owner].append(row);
      }
    }
  }

  static void load(Part& part, Section kind, Reader dealt) {
    if (!loads_rows(part, kind, dealt)) return Unpacked::load(part, kind, dealt);
    while (!dealt.empty()) load_row(part, kind, Unpacked::take_record(dealt, kind));
  }

 private:
  using Key = typename Part::Key;
  using Element = typename Part::Value::value_type;
  using Run = ListRun<Key, Element>;
  using Rows = std::vector<typename Run::Row>;

  /// Appends have packed a part well before it has so many.
  static constexpr std::uint64_t least_packed_entries = 1 << 17;

  /// A part of few keys starts with vectors, until some rows show that one of those is long.
  static bool loads_rows(Part& part, Section kind, Reader rows) {
    auto& table = part.buffered_table().caught_up();
    while (kind == Section::appended && !rows.empty() && table.may_begin_loading()) {
      const std::string_view row = Unpacked::take_record(rows, kind);
      if (row.size() >= ShardWriter::section_bytes && table.has_long_vector(decode<Key>(row)))
        table.begin_loading();
    }
    return table.is_loading();
  }

  static void load_row(Part& part, Section kind, std::string_view row) {
    RowEffect effect = kind == Section::erased ? RowEffect::erases : RowEffect::replaces;
    if (kind == Section::appended) effect = RowEffect::appends;
    part.buffered_table().unsettled().load(decode<Key>(row), effect, row);
  }

  static Rows long_rows(Part& part, std::size_t shard, std::size_t shards, RunAge age) {
    return part.buffered_table().caught_up().with_runs(
        [=](const auto& runs) { return runs.long_rows(shard, shards, age); },
        [] { return Rows{}; });
  }

  static std::size_t bytes_of(const Rows& rows) {
    std::size_t bytes = 0;
    for (const auto& row : rows) bytes += Run::header_bytes + row.elements.size();
    return bytes;
  }

  static void put_long_rows(const Rows& rows, ShardWriter& writer) {
    writer.reserve(bytes_of(rows));
    for (const auto& row : rows)
      writer.add_list(Section::appended, row.key, Run::elements_in(row.elements));
  }

  static void put_rows(std::string_view rows, Section kind, ShardWriter& writer) {
    // Each row says where the next is, so the processor does not see far ahead by itself.
    constexpr std::size_t lead_bytes = 4096;
    constexpr std::size_t line_bytes = 64;
    while (!rows.empty()) {
      Reader reader{rows};
      std::size_t bytes = 0;
      std::string_view last;
      for (std::size_t fetched = 0; !reader.empty() && bytes < ShardWriter::section_bytes;) {
        for (; fetched < bytes + lead_bytes; fetched += line_bytes) {
          __builtin_prefetch(rows.data() + fetched, /*for writing*/ 0, 2);
        }
        last = Unpacked::take_record(reader, kind);
        bytes += last.size();
      }
      if (last.size() <= Run::header_bytes + ShardWriter::most_uncut_bytes) {
        writer.add_records(kind, rows.substr(0, bytes));
      } else {
        writer.add_records(kind, rows.substr(0, bytes - last.size()));
        writer.add_long_list(kind, last.substr(0, sizeof(Key)), last.substr(Run::header_bytes));
      }
      rows.remove_prefix(bytes);
    }
  }
};

}  // namespace relay::detail
