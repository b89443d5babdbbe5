// Lists as runs that never change. Each lane of keys has a few, and a list is its rows in them,
// oldest first. New elements are merged with the newest runs until those are much the larger, so
// runs shrink geometrically. A long list lies apart. See journal/1850-lists-in-runs.md.
#pragma once

#include <algorithm>
#include <array>
#include <cstddef>
#include <cstdint>
#include <cstring>
#include <memory>
#include <optional>
#include <span>
#include <utility>
#include <vector>

#include "relay/updates/detail/key_log.hpp"
#include "relay/updates/detail/long_list.hpp"
#include "relay/updates/detail/run_builder.hpp"
#include "relay/updates/list_view.hpp"

namespace relay::detail {

/// The oldest runs have each key at most once. With the later ones they have all elements but
/// those of long lists.
enum class RunAge { oldest, later, since_seal };

/// A copy shares the runs. If there is no memory for a change, the lists stay as they were.
template <KeyType Key, typename Element>
class PackedLists {
 public:
  using Run = ListRun<Key, Element>;
  using Row = typename Run::Row;

  /// A key's lane is as in a HashTable with that slot order.
  explicit PackedLists(std::uint64_t multiplier) : multiplier_(multiplier), builder_(multiplier) {}

  std::size_t size() const { return keys_; }
  std::size_t row_bytes() const { return row_bytes_ + long_bytes_; }
  /// The same without long lists, which no merge copies.
  std::size_t run_bytes() const { return row_bytes_; }
  std::size_t memory_bytes() const { return memory_bytes_ + long_bytes_; }

  /// Appends pieces, as RunBuilder::count() takes them, whose elements have that many bytes.
  void append(std::size_t lane_number, std::size_t pieces, std::size_t bytes, auto for_each_piece) {
    Lane& lane = lanes_[lane_number];
    if (lane.sealed > most_sealed_runs) {
      const std::size_t newest = lane.sealed - 1;
      const std::size_t first = first_to_merge(lane, 0, newest, lane.runs[newest].row_bytes());
      merge(lane, std::min(first, newest - 1), lane.sealed);
    }
    const std::size_t end = lane.runs.size();
    const std::size_t most_bytes = bytes + pieces * Run::header_bytes;
    replace(lane, first_to_merge(lane, lane.sealed, end, most_bytes), end, pieces, bytes,
            for_each_piece);
  }

  /// Calls take_long(key, elements) for each of the lane's long lists, and then take(run) with all
  /// its keys, if it has any. Each is dropped when that returns.
  void take_lane(std::size_t lane_number, auto take_long, auto take) {
    Lane& lane = lanes_[lane_number];
    if (lane.runs.empty()) return;
    break_seal();
    if (lane.runs.size() > 1) merge(lane, 0, lane.runs.size());
    for (; !lane.long_lists.empty(); lane.long_lists.pop_back()) {
      Long& list = lane.long_lists.back();
      const std::size_t bytes = list.elements.size();
      take_long(list.key, list.elements);
      long_bytes_ -= bytes;
    }
    take(lane.runs.front());
    keys_ -= lane.runs.front().keys();
    remove(lane, 0, 1);
  }

  bool contains(const Key& key) const {
    const std::uint64_t hash = hash_of(key);
    return any_has(lane_of(hash).runs, key, hash);
  }

  ListView<Element> find(const Key& key) const {
    const std::uint64_t hash = hash_of(key);
    const std::span<const Run> runs = lane_of(hash).runs;
    for (std::size_t first = 0; first < runs.size(); ++first) {
      const std::optional<Row> row = runs[first].find(key, hash);
      if (!row) continue;
      if (const Long* const long_list = long_list_of(*row, lane_of(hash)))
        return ListView<Element>{elements_of(*long_list), long_list->elements.owner()};
      std::vector<Element> joined;
      const auto list = join(*row, hash, runs.subspan(first + 1), joined);
      if (joined.empty()) return ListView<Element>{list, runs[first].memory()};
      return ListView<Element>{list, std::make_shared<std::vector<Element>>(std::move(joined))};
    }
    return {};
  }

  /// Fetches what find() needs for key_at(0) and so on. A few dozen at a time are best.
  void prefetch(std::size_t count, auto key_at) const {
    for (std::size_t index = 0; index < count; ++index) {
      const std::uint64_t hash = hash_of(key_at(index));
      for (const Run& run : lane_of(hash).runs) run.prefetch_index(hash);
    }
    for (std::size_t index = 0; index < count; ++index) {
      const std::uint64_t hash = hash_of(key_at(index));
      for (const Run& run : lane_of(hash).runs) run.prefetch_row(hash);
    }
  }

  /// Calls visit(key, span of elements) for each list.
  void for_each(auto&& visit) const {
    std::vector<Element> joined;
    for (const Lane& lane : lanes_) {
      const std::span<const Run> runs = lane.runs;
      for (std::size_t index = 0; index < runs.size(); ++index) {
        runs[index].for_each_row([&](const Row& row) {
          const std::uint64_t hash = hash_of(row.key);
          if (any_has(runs.first(index), row.key, hash)) return;
          const Long* const long_list = long_list_of(row, lane);
          visit(row.key, long_list != nullptr ? elements_of(*long_list)
                                              : join(row, hash, runs.subspan(index + 1), joined));
        });
      }
    }
  }

  // For commits. A shard is a range of lanes.

  /// A key's runs are in one shard, the older first.
  std::vector<SharedBytes> runs(std::size_t shard, std::size_t shards, RunAge age) const {
    std::vector<SharedBytes> pieces;
    for (const Lane& lane : lanes_of(shard, shards)) {
      for (std::size_t index = 0; index < lane.runs.size(); ++index) {
        const bool is_wanted = age == RunAge::since_seal ? index >= lane.sealed
                                                         : (index == 0) == (age == RunAge::oldest);
        if (is_wanted) pieces.push_back(lane.runs[index].bytes());
      }
    }
    return pieces;
  }
  /// The elements of long lists that follow the runs of that age. They are valid until an append.
  std::vector<Row> long_rows(std::size_t shard, std::size_t shards, RunAge age) const {
    std::vector<Row> rows;
    if (age == RunAge::oldest) return rows;
    for (const Lane& lane : lanes_of(shard, shards)) {
      for (const Long& list : lane.long_lists) {
        const std::size_t first = age == RunAge::since_seal ? list.sealed_bytes : 0;
        if (first < list.elements.size())
          rows.push_back({list.key, list.elements.view().subspan(first)});
      }
    }
    return rows;
  }
  /// From now on, new elements stay apart from those that are there.
  void seal() {
    for (Lane& lane : lanes_) {
      lane.sealed = lane.runs.size();
      for (Long& list : lane.long_lists) list.sealed_bytes = list.elements.size();
    }
    is_sealed_ = has_been_sealed_ = true;
  }
  /// Whether the runs since the seal have all that has changed, and no more.
  bool is_sealed() const { return is_sealed_; }
  bool has_been_sealed() const { return has_been_sealed_; }
  void break_seal() { is_sealed_ = false; }

 private:
  using Long = LongList<Key>;
  using Builder = RunBuilder<Key, Element>;

  struct Lane {
    std::vector<Run> runs;
    /// So many of them are from before the last seal.
    std::size_t sealed = 0;
    std::vector<Long> long_lists;
  };

  /// A run is merged with those after it until it is this many times as large as they are.
  static constexpr std::size_t merge_ratio = 2;
  /// A commit may still hold sealed runs, so merging them can take memory twice. But each run slows
  /// a lookup.
  static constexpr std::size_t most_sealed_runs = 6;

  std::uint64_t hash_of(const Key& key) const { return hash_key_secretly(key, multiplier_); }
  const Lane& lane_of(std::uint64_t hash) const { return lanes_[(hash >> 32) % KeyLog::lanes]; }
  std::span<const Lane> lanes_of(std::size_t shard, std::size_t shards) const {
    const std::size_t first = lanes_.size() * shard / shards;
    return std::span{lanes_}.subspan(first, lanes_.size() * (shard + 1) / shards - first);
  }

  static const Long* find_long(std::span<const Long> lists, const Key& key) {
    for (const Long& list : lists) {
      if (is_same_key(list.key, key)) return &list;
    }
    return nullptr;
  }

  static const Long* long_list_of(const Row& row, const Lane& lane) {
    return row.elements.empty() ? find_long(lane.long_lists, row.key) : nullptr;
  }

  /// It starts on a page, so they are always aligned.
  static std::span<const Element> elements_of(const Long& list) {
    return Run::elements_in(list.elements.view());
  }

  static bool any_has(std::span<const Run> runs, const Key& key, std::uint64_t hash) {
    return std::ranges::any_of(runs, [&](const Run& run) { return !!run.find(key, hash); });
  }

  /// The list that starts with that row. It is copied into `joined` unless it can be read in place.
  static std::span<const Element> join(const Row& first, std::uint64_t hash,
                                       std::span<const Run> newer, std::vector<Element>& joined) {
    joined.clear();
    bool is_copied = !Run::is_aligned;
    if (is_copied) Run::insert(joined, 0, first.elements);
    for (const Run& run : newer) {
      const std::optional<Row> row = run.find(first.key, hash);
      if (!row) continue;
      if (!std::exchange(is_copied, true)) Run::insert(joined, 0, first.elements);
      Run::insert(joined, joined.size(), row->elements);
    }
    return is_copied ? joined : Run::elements_in(first.elements);
  }

  /// Of the builder's keys from that one on, how many those runs lack.
  std::size_t count_new_keys(std::span<const Run> older, std::size_t first) const {
    if (older.empty()) return builder_.keys() - first;
    constexpr std::size_t step = 32;
    std::size_t count = 0;
    while (first < builder_.keys()) {
      const std::size_t end = std::min(first + step, builder_.keys());
      prefetch(end - first, [&](std::size_t index) { return builder_.key_at(first + index); });
      for (; first < end; ++first) {
        const Key& key = builder_.key_at(first);
        count += any_has(older, key, hash_of(key)) ? 0 : 1;
      }
    }
    return count;
  }

  /// Of the runs from `least` up to `end`, which that many newer bytes follow.
  static std::size_t first_to_merge(const Lane& lane, std::size_t least, std::size_t end,
                                    std::size_t bytes) {
    for (; end > least && lane.runs[end - 1].row_bytes() <= merge_ratio * bytes; --end) {
      bytes += lane.runs[end - 1].row_bytes();
    }
    return end;
  }

  void merge(Lane& lane, std::size_t first, std::size_t end) {
    replace(lane, first, end, 0, 0, [](auto /*visit*/) {});
  }

  /// Puts one run in place of some, with their rows and then new pieces of that many bytes.
  void replace(Lane& lane, std::size_t first, std::size_t end, std::size_t pieces,
               std::size_t bytes, auto for_each_new_piece) {
    lane.runs.reserve(lane.runs.size() + 1);
    const std::span<const Run> old = std::span{lane.runs}.subspan(first, end - first);
    for (const Run& run : old) {
      pieces += run.keys();
      bytes += run.row_bytes();
    }
    std::optional<std::size_t> old_keys;
    const auto for_each_piece = [&](auto visit) {
      for (const Run& run : old) {
        run.for_each_row([&](const Row& row) { visit(row.key, row.elements); });
      }
      if (!old_keys) old_keys = builder_.keys();
      for_each_new_piece(visit);
    };
    do {
      builder_.count(pieces, for_each_piece);
    } while (bytes >= Long::least_bytes && set_long_lists_apart(lane));
    Run merged = fill(lane, for_each_piece);
    keys_ += count_new_keys(std::span{lane.runs}.first(first), *old_keys);

    const bool has_sealed_rows = first < lane.sealed;
    remove(lane, first, end);
    lane.sealed += has_sealed_rows ? 1 : 0;
    row_bytes_ += merged.row_bytes();
    memory_bytes_ += merged.memory_bytes();
    lane.runs.insert(lane.runs.begin() + first, std::move(merged));
  }

  /// The run of what the builder has counted. Long lists get their elements at the same time.
  Run fill(Lane& lane, auto for_each_piece) {
    std::vector<typename Builder::Diversion> diversions;
    std::vector<std::pair<GrowingBytes*, std::size_t>> growths;
    for (Long& list : lane.long_lists) {
      const std::optional<std::size_t> index = builder_.index_of(list.key);
      const std::size_t bytes = index ? builder_.bytes_at(*index) : 0;
      if (bytes == 0) continue;
      diversions.push_back({*index, list.elements.make_room(bytes)});
      growths.emplace_back(&list.elements, bytes);
    }
    Run run = builder_.fill(for_each_piece, arena_, diversions);
    for (const auto& [elements, bytes] : growths) {
      elements->grow(bytes);
      long_bytes_ += bytes;
    }
    return run;
  }

  /// Takes the lists that the builder has found to be long out of all the lane's runs, which keep
  /// their places and keys. Returns whether there were any, in which case the count is lost.
  bool set_long_lists_apart(Lane& lane) {
    std::vector<Long> lists;
    for (std::size_t index = 0; index < builder_.keys(); ++index) {
      if (builder_.bytes_at(index) < Long::least_bytes) continue;
      const Key& key = builder_.key_at(index);
      if (find_long(lane.long_lists, key) == nullptr) lists.push_back(copy_from_runs(lane, key));
    }
    if (lists.empty()) return false;

    std::vector<Run> rest;
    for (const Run& run : lane.runs) rest.push_back(without_elements_of(lists, run));
    lane.long_lists.reserve(lane.long_lists.size() + lists.size());
    for (Long& list : lists) {
      long_bytes_ += list.elements.size();
      lane.long_lists.push_back(std::move(list));
    }
    for (std::size_t index = 0; index < rest.size(); ++index) {
      row_bytes_ -= lane.runs[index].row_bytes() - rest[index].row_bytes();
      memory_bytes_ -= lane.runs[index].memory_bytes() - rest[index].memory_bytes();
      lane.runs[index] = std::move(rest[index]);
    }
    return true;
  }

  Long copy_from_runs(const Lane& lane, const Key& key) const {
    Long list{key};
    for (std::size_t index = 0; index < lane.runs.size(); ++index) {
      const std::optional<Row> row = lane.runs[index].find(key, hash_of(key));
      if (!row) continue;
      std::ranges::copy(row->elements, list.elements.make_room(row->elements.size()));
      list.elements.grow(row->elements.size());
      if (index < lane.sealed) list.sealed_bytes = list.elements.size();
    }
    return list;
  }

  Run without_elements_of(std::span<const Long> lists, const Run& run) {
    const auto for_each_piece = [&](auto visit) {
      run.for_each_row([&](const Row& row) {
        visit(row.key, find_long(lists, row.key) == nullptr ? row.elements : row.elements.first(0));
      });
    };
    builder_.count(run.keys(), for_each_piece);
    return builder_.fill(for_each_piece, arena_);
  }

  void remove(Lane& lane, std::size_t first, std::size_t end) {
    for (std::size_t index = first; index < end; ++index) {
      row_bytes_ -= lane.runs[index].row_bytes();
      memory_bytes_ -= lane.runs[index].memory_bytes();
    }
    lane.runs.erase(lane.runs.begin() + first, lane.runs.begin() + end);
    lane.sealed -= std::clamp(lane.sealed, first, end) - first;
  }

  std::uint64_t multiplier_;
  std::vector<Lane> lanes_ = std::vector<Lane>(KeyLog::lanes);
  Builder builder_;
  RunArena arena_;
  /// These two are of the runs.
  std::size_t row_bytes_ = 0;
  std::size_t memory_bytes_ = 0;
  std::size_t long_bytes_ = 0;
  std::size_t keys_ = 0;
  bool is_sealed_ = false;
  bool has_been_sealed_ = false;
};

}  // namespace relay::detail
