// How an array's part is saved, dealt out and loaded.
//
// A shard has its first index, the step to the next, and then only values. From format 4 on, one
// whose indices form several runs has the number of those and a step of 0 instead. Each run is then
// its first index, its step, its length and its values.
#pragma once

#include <algorithm>
#include <cstddef>
#include <cstdint>
#include <limits>
#include <optional>
#include <vector>

#include "relay/updates/detail/array_layout.hpp"
#include "relay/updates/detail/dealing.hpp"
#include "relay/updates/detail/encoding.hpp"

namespace relay::detail {

template <typename Part>
class ArrayShards {
 public:
  using Value = typename Part::Value;
  using Word = std::uint64_t;

  static IndexOwners owners_under(const Part& part, const SharedPartitionMap& map) {
    return {map, part.array_size()};
  }

  static Bytes save(const Part& part, std::size_t shard, std::size_t shards,
                    const Allocate& allocate) {
    const Word first = part.size() * shard / shards;
    const Word end = part.size() * (shard + 1) / shards;
    const Word step = part.layout().step();
    std::vector<ArrayLayout::Run> runs;
    for (const ArrayLayout::Run& run : part.layout().runs()) {
      const Word from = std::max(first, run.first_local);
      const Word to = std::min(end, run.first_local + run.count);
      if (from < to) runs.push_back({part.key_of(from), from, to - from});
    }
    Bytes bytes = allocate((2 + 3 * runs.size()) * sizeof(Word) +
                           encoded_size_of_each(part.values().subspan(first, end - first)));
    if (runs.size() != 1) put_all(bytes, Word{runs.size()}, Word{0});
    for (const ArrayLayout::Run& run : runs) {
      put_all(bytes, run.first_index, step);
      if (runs.size() != 1) put(bytes, run.count);
      put_each(bytes, part.values().subspan(run.first_local, run.count));
    }
    return bytes;
  }

  /// And of the shards before it, so that whole huge pages go.
  static void release(Part& part, std::size_t shard, std::size_t shards) {
    const std::span<Value> saved = part.values().first(part.size() * (shard + 1) / shards);
    discard_huge_pages(saved.data(), saved.size_bytes());
  }

  static void deal(Part& part, Reader shard, const Dealing& dealing) {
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

  static void load(Part& part, Reader dealt) {
    const std::span<Value> values = part.values();
    while (!dealt.empty()) {
      const auto local = dealt.take<Word>();
      if ((local & many_follow) == 0) {
        dealt.take_into(values[local]);
      } else {
        dealt.take_each(values.subspan(local & ~many_follow, dealt.take<Word>()));
      }
    }
  }

 private:
  static constexpr Word unlimited = std::numeric_limits<Word>::max();
  /// What is dealt is a place in the owner's part and a value, or with this bit a count and values.
  static constexpr Word many_follow = Word{1} << 63;

  /// How many indices from this one on, `step` apart, are sure to be neighbours in one part.
  static Word neighbours_from(const IndexOwners& owners, Word index, Word step) {
    if (step != owners.homes().value()) return 1;
    const Word place = owners.partition_of(index) % (Word{1} << owners.map()->partition_bits());
    return owners.first_row_of(place + 1) - owners.row_of(index);
  }

  static void deal_run(Part& part, Reader& shard, Word index, Word step, Word left,
                       const Dealing& dealing) {
    const std::span<Value> values = part.values();
    std::optional<IndexOwners> earlier;
    if (dealing.earlier) earlier = owners_under(part, dealing.earlier);
    while (left > 0 && !shard.empty()) {
      const auto [owner, local] = part.place_of(index);
      Word count = std::min(left, neighbours_from(part.layout().owners(), index, step));
      if (earlier) count = std::min(count, neighbours_from(*earlier, index, step));
      if (count > 1) count = std::min(count, (part.array_size() - 1 - index) / step + 1);
      const std::string_view encoded = shard.take_encoded<Value>(count);

      if (dealing.takes(owner) && (!earlier || dealing.was_lost[earlier->owner_of(index)])) {
        if (owner == dealing.self) {
          Reader{encoded}.take_each(values.subspan(local, count));
        } else {
          Bytes& bytes = dealing.by_owner[owner];
          count == 1 ? put(bytes, local) : put_all(bytes, local | many_follow, count);
          bytes.append(encoded);
        }
      }
      index += count * step;
      left -= count;
    }
  }
};

}  // namespace relay::detail
