// How an array's part is saved, dealt out and loaded.
//
// A shard has its first index, the step to the next, and then only values. From format 4 on, one
// whose indices form several runs has the number of those and a step of 0 instead. Each run is then
// its first index, its step, its length and its values.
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
    const std::vector<ArrayLayout::Run> runs = runs_of(part, shard, shards);
    std::size_t size = most_header_bytes(runs.size());
    for (const ArrayLayout::Run& run : runs) {
      size += encoded_size_of_each(part.values().subspan(run.first_local, run.count));
    }
    Bytes bytes = allocate(size);
    put_runs(part, runs, bytes, [&](std::span<const Value> values) { put_each(bytes, values); });
    return bytes;
  }

  /// What save() would return, as stretches of `headers` and of the part itself.
  static std::vector<std::string_view> view(const Part& part, std::size_t shard, std::size_t shards,
                                            Bytes& headers) {
    const std::vector<ArrayLayout::Run> runs = runs_of(part, shard, shards);
    headers.clear();
    headers.reserve(most_header_bytes(runs.size()));
    std::vector<std::string_view> segments;
    std::size_t listed = 0;
    const auto list_headers = [&] {
      segments.push_back(std::string_view{headers}.substr(std::exchange(listed, headers.size())));
    };
    put_runs(part, runs, headers, [&](std::span<const Value> values) {
      list_headers();
      segments.emplace_back(reinterpret_cast<const char*>(values.data()), values.size_bytes());
    });
    list_headers();
    return segments;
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
  static constexpr Word unlimited = std::numeric_limits<Word>::max();
  /// What is dealt is a place in the owner's part and a value. With this bit, it is a place, a
  /// count, the step between the places, and the values.
  static constexpr Word many_follow = Word{1} << 63;

  static std::vector<ArrayLayout::Run> runs_of(const Part& part, std::size_t shard,
                                               std::size_t shards) {
    const Word first = part.size() * shard / shards;
    const Word end = part.size() * (shard + 1) / shards;
    std::vector<ArrayLayout::Run> runs;
    for (const ArrayLayout::Run& run : part.layout().runs()) {
      const Word from = std::max(first, run.first_local);
      const Word to = std::min(end, run.first_local + run.count);
      if (from < to) runs.push_back({part.key_of(from), from, to - from});
    }
    return runs;
  }

  static std::size_t most_header_bytes(std::size_t runs) { return (2 + 3 * runs) * sizeof(Word); }

  static void put_runs(const Part& part, std::span<const ArrayLayout::Run> runs, Bytes& headers,
                       const auto& put_values) {
    if (runs.size() != 1) put_all(headers, Word{runs.size()}, Word{0});
    for (const ArrayLayout::Run& run : runs) {
      put_all(headers, run.first_index, part.layout().step());
      if (runs.size() != 1) put(headers, run.count);
      put_values(part.values().subspan(run.first_local, run.count));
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
      if (!dealing.takes(owner)) continue;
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
      if (layout.owners().map()->is_fresh() && step != layout.step() && !dealing.earlier) {
        return deal_cyclically(part, shard, index, step, left, dealing);
      }
    }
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
          count == 1 ? put(bytes, local) : put_all(bytes, local | many_follow, count, Word{1});
          bytes.append(encoded);
        }
      }
      index += count * step;
      left -= count;
    }
  }
};

}  // namespace relay::detail
