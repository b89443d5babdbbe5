// How an array's part is saved, dealt out and loaded.
//
// A section of entries has its first index, the step to the next, and then only values. In format
// 4, a shard whose indices form several runs has the number of those and a step of 0 instead. Each
// run is then its first index, its step, its length and its values. Other sections have whole
// indices.
#pragma once

#include <algorithm>
#include <cstddef>
#include <cstdint>
#include <cstring>
#include <limits>
#include <numeric>
#include <optional>
#include <string_view>
#include <utility>
#include <vector>

#include "relay/updates/detail/array_layout.hpp"
#include "relay/updates/detail/dealing.hpp"
#include "relay/updates/detail/encoding.hpp"
#include "relay/updates/detail/key_owners.hpp"
#include "relay/updates/detail/likeness.hpp"

namespace relay::detail {

template <typename Part>
class ArrayShards {
 public:
  using Value = typename Part::Value;
  using Word = std::uint64_t;

  static IndexOwners owners_under(const Part& part, const SharedPartitionMap& map) {
    return {map, part.array_size()};
  }

  static RecordShape shape_of(const Part& /*part*/) { return RecordShape::of<Word, Value>(1); }
  static std::uint64_t plain_bytes(const Part& part) { return encoded_size_of_each(part.values()); }

  static void save(const Part& part, std::size_t shard, std::size_t shards, ShardWriter& writer) {
    const auto [first, end] = share_of(part, shard, shards);
    for (const ArrayLayout::Run& run : part.layout().runs()) {
      const Word to = std::min(end, run.first_local + run.count);
      for (Word next = std::max(first, run.first_local); next < to;) {
        next += save_section(part, next, part.values().subspan(next, to - next), writer);
      }
    }
  }

  static std::optional<std::uint64_t> save_changes(const Part& part, const Chain& chain,
                                                   std::span<Bytes> shards) {
    const std::span<const Value> values = part.values();
    const Likeness<Value> likeness = compare(part, chain);
    // Changes that are given up would have taken their memory beside the spare buffers.
    if constexpr (Item<Value>) {
      if (likeness.count_unlike(values.size()) * change_bytes > chain.most_bytes)
        return std::nullopt;
    }
    std::uint64_t bytes = 0;
    for (std::size_t shard = 0; shard < shards.size(); ++shard) {
      ShardWriter writer{shards[shard], shape_of(part)};
      const auto put_change = [&](std::size_t local) {
        if (local >= values.size() || bytes > chain.most_bytes) return;
        const std::size_t written =
            likeness.put_change(local, part.key_of(local), values[local], writer);
        bytes += Item<Value> ? change_bytes : written;
      };
      const std::size_t words = (values.size() + places_in_word - 1) / places_in_word;
      const std::size_t end = words * (shard + 1) / shards.size();
      for (std::size_t word = words * shard / shards.size(); word < end; ++word) {
        for_each_bit(likeness.suspects(word), word * places_in_word, put_change);
        if (bytes > chain.most_bytes) return std::nullopt;
      }
      writer.finish();
    }
    return bytes;
  }

  static void deal(Part& part, Reader shard, const Dealing& dealing) {
    if (dealing.kind != Section::entries) return deal_records(part, shard, dealing);
    const auto first = shard.take<Word>();
    if (const auto step = shard.take<Word>(); step != 0) {
      return deal_run(part, shard, first, step, unlimited, dealing);
    }
    for (Word runs = first; runs > 0; --runs) {
      const auto index = shard.take<Word>();
      const auto step = shard.take<Word>();
      deal_run(part, shard, index, step, shard.take<Word>(), dealing);
    }
  }

  static void load(Part& part, Section kind, Reader dealt) {
    const std::span<Value> values = part.values();
    while (!dealt.empty()) {
      const auto local = dealt.take<Word>();
      if ((local & many_follow) == 0) {
        take_saved(dealt, kind, values[local]);
        continue;
      }
      const std::span<Value> rest = values.subspan(local & ~many_follow);
      const auto count = dealt.take<Word>();
      if (const auto stride = dealt.take<Word>(); stride == 1) {
        dealt.take_each(rest.first(count));
      } else {
        for (Word taken = 0; taken < count; ++taken) dealt.take_into(rest[taken * stride]);
      }
    }
  }

 private:
  /// For a plain value. Of a coded record's index, only a small gap is stored.
  static constexpr std::size_t change_bytes = sizeof(Value) + 2;
  static constexpr Word unlimited = std::numeric_limits<Word>::max();
  /// What is dealt is a place in the owner's part and a value. With this bit, it is a place, a
  /// count, the step between the places, and the values.
  static constexpr Word many_follow = Word{1} << 63;

  static std::pair<Word, Word> share_of(const Part& part, std::size_t shard, std::size_t shards) {
    return {part.size() * shard / shards, part.size() * (shard + 1) / shards};
  }

  /// Takes the first few values of a run, and returns how many.
  static std::size_t save_section(const Part& part, Word local, std::span<const Value> values,
                                  ShardWriter& writer) {
    Bytes head;
    put_all(head, part.key_of(local), part.layout().step());
    std::size_t count = 0;
    if constexpr (Item<Value>) {
      count = std::min(values.size(), (ShardWriter::section_bytes - 1) / sizeof(Value) + 1);
      writer.add_values(head,
                        {reinterpret_cast<const char*>(values.data()), count * sizeof(Value)});
    } else {
      Bytes bytes;
      for (; count < values.size() && bytes.size() < ShardWriter::section_bytes; ++count) {
        put(bytes, values[count]);
      }
      writer.add_values(head, bytes);
    }
    return count;
  }

  static Likeness<Value> compare(const Part& part, const Chain& chain) {
    const std::span<const Value> values = part.values();
    Likeness<Value> likeness{values.size()};
    const auto compare_section = [&](Section kind, std::string_view plain) {
      for (Reader saved{plain}; !saved.empty();) {
        const Word local = part.place_of(saved.take<Word>()).local_key;
        if (kind == Section::entries) {
          saved.skip<Word>();
          likeness.compare_each(local, values.subspan(local), saved);
        } else {
          likeness.compare(local, kind, values[local], saved);
        }
      }
      return true;
    };
    for (const std::string_view shard : chain.shards) for_each_section(shard, compare_section);
    return likeness;
  }

  static void deal_records(Part& part, Reader records, const Dealing& dealing) {
    while (!records.empty()) {
      const auto [owner, local] = part.place_of(records.take<Word>());
      if (owner == dealing.self) {
        take_saved(records, dealing.kind, part.values()[local]);
        continue;
      }
      Reader value = records;
      put(dealing.by_owner[owner], local);
      dealing.by_owner[owner].append(value.take_bytes(records.skip<Value>()));
    }
  }

  /// How many indices from this one on, `step` apart, are sure to be neighbours in one part.
  static Word neighbours_from(const IndexOwners& owners, Word index, Word step) {
    if (step != owners.homes().value()) return 1;
    const Word place = owners.partition_of(index) % (Word{1} << owners.map()->partition_bits());
    return owners.first_row_of(place + 1) - owners.row_of(index);
  }

  /// For a cyclic array whose job has another size. The owners of a run's elements then repeat, and
  /// each one's places are evenly spaced, so only the values need travel.
  static void deal_cyclically(Part& part, Reader& shard, Word index, Word step, Word count,
                              const Dealing& dealing) {
    const std::string_view encoded = shard.take_encoded<Value>(count);
    if (count == 0) return;
    // It throws if the run ends beyond the array.
    part.place_of(index + (count - 1) * step);
    const Word common = std::gcd(step, part.layout().step());
    const Word period = part.layout().step() / common;
    const Word stride = step / common;
    for (Word first = 0; first < std::min(period, count); ++first) {
      const auto [owner, local] = part.place_of(index + first * step);
      const Word share = (count - 1 - first) / period + 1;
      char* target = nullptr;
      if (owner == dealing.self) {
        target = reinterpret_cast<char*>(&part.values()[local]);
      } else {
        Bytes& bytes = dealing.by_owner[owner];
        share == 1 ? put(bytes, local) : put_all(bytes, local | many_follow, share, stride);
        bytes.resize(bytes.size() + share * sizeof(Value));
        target = &bytes[bytes.size() - share * sizeof(Value)];
      }
      const Word spacing = owner == dealing.self ? stride : 1;
      for (Word done = 0; done < share; ++done) {
        std::memcpy(target + done * spacing * sizeof(Value),
                    &encoded[(first + done * period) * sizeof(Value)], sizeof(Value));
      }
    }
  }

  static void deal_run(Part& part, Reader& shard, Word index, Word step, Word left,
                       const Dealing& dealing) {
    if constexpr (Item<Value>) {
      const ArrayLayout& layout = part.layout();
      if (layout.owners().map()->is_fresh() && step != layout.step()) {
        return deal_cyclically(part, shard, index, step, left, dealing);
      }
    }
    const std::span<Value> values = part.values();
    while (left > 0 && !shard.empty()) {
      const auto [owner, local] = part.place_of(index);
      Word count = std::min(left, neighbours_from(part.layout().owners(), index, step));
      if (count > 1) count = std::min(count, (part.array_size() - 1 - index) / step + 1);
      const std::string_view encoded = shard.take_encoded<Value>(count);

      if (owner == dealing.self) {
        Reader{encoded}.take_each(values.subspan(local, count));
      } else {
        Bytes& bytes = dealing.by_owner[owner];
        count == 1 ? put(bytes, local) : put_all(bytes, local | many_follow, count, Word{1});
        bytes.append(encoded);
      }
      index += count * step;
      left -= count;
    }
  }
};

}  // namespace relay::detail
