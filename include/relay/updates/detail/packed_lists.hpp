// Lists as runs that never change. Each lane of keys has a few, and a list is its rows in them,
// oldest first. New elements are merged with the newest runs until those are much the larger, so
// runs shrink geometrically. See journal/1850-lists-in-runs.md.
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
#include "relay/updates/detail/run_builder.hpp"
#include "relay/updates/list_view.hpp"

namespace relay::detail {

/// The oldest runs have each key at most once. With the later ones they have all elements.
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
  std::size_t row_bytes() const { return row_bytes_; }
  std::size_t memory_bytes() const { return memory_bytes_; }

  /// Appends pieces, as RunBuilder::build() takes them, whose elements have that many bytes.
  void append(std::size_t lane_number, std::size_t pieces, std::size_t bytes, auto for_each_piece) {
    Lane& lane = lanes_[lane_number];
    if (lane.sealed > most_sealed_runs) {
      const std::size_t newest = lane.sealed - 1;
      const std::size_t first = first_to_merge(lane, 0, newest, lane.runs[newest].row_bytes());
      merge(lane, std::min(first, newest - 1), lane.sealed);
    }
    const std::size_t end = lane.runs.size();
    const std::size_t most_bytes = bytes + pieces * Run::header_bytes;
    replace(lane, first_to_merge(lane, lane.sealed, end, most_bytes), end, pieces, for_each_piece);
  }

  /// Calls take(run) with all the lane's lists, if it has any, and drops them when that returns.
  void take_lane(std::size_t lane_number, auto take) {
    Lane& lane = lanes_[lane_number];
    if (lane.runs.empty()) return;
    break_seal();
    if (lane.runs.size() > 1) merge(lane, 0, lane.runs.size());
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
          visit(row.key, join(row, hash, runs.subspan(index + 1), joined));
        });
      }
    }
  }

  // For commits. A shard is a range of lanes.

  /// A key's runs are in one shard, the older first.
  std::vector<SharedBytes> runs(std::size_t shard, std::size_t shards, RunAge age) const {
    std::vector<SharedBytes> pieces;
    for (std::size_t number = lanes_.size() * shard / shards;
         number < lanes_.size() * (shard + 1) / shards; ++number) {
      const Lane& lane = lanes_[number];
      for (std::size_t index = 0; index < lane.runs.size(); ++index) {
        const bool is_wanted = age == RunAge::since_seal ? index >= lane.sealed
                                                         : (index == 0) == (age == RunAge::oldest);
        if (is_wanted) pieces.push_back(lane.runs[index].bytes());
      }
    }
    return pieces;
  }
  /// From now on, new elements stay apart from those that are there.
  void seal() {
    for (Lane& lane : lanes_) lane.sealed = lane.runs.size();
    is_sealed_ = has_been_sealed_ = true;
  }
  /// Whether the runs since the seal have all that has changed, and no more.
  bool is_sealed() const { return is_sealed_; }
  bool has_been_sealed() const { return has_been_sealed_; }
  void break_seal() { is_sealed_ = false; }

 private:
  struct Lane {
    std::vector<Run> runs;
    /// So many of them are from before the last seal.
    std::size_t sealed = 0;
  };

  /// A run is merged with those after it until it is this many times as large as they are.
  static constexpr std::size_t merge_ratio = 2;
  /// A commit may still hold sealed runs, so merging them can take memory twice. But each run slows
  /// a lookup.
  static constexpr std::size_t most_sealed_runs = 6;

  std::uint64_t hash_of(const Key& key) const { return hash_key_secretly(key, multiplier_); }
  const Lane& lane_of(std::uint64_t hash) const { return lanes_[(hash >> 32) % KeyLog::lanes]; }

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
    replace(lane, first, end, 0, [](auto /*visit*/) {});
  }

  /// Puts one run in place of some, with their rows and then the new pieces.
  void replace(Lane& lane, std::size_t first, std::size_t end, std::size_t pieces,
               auto for_each_new_piece) {
    lane.runs.reserve(lane.runs.size() + 1);
    const std::span<const Run> old = std::span{lane.runs}.subspan(first, end - first);
    for (const Run& run : old) pieces += run.keys();
    std::optional<std::size_t> old_keys;
    const auto for_each_piece = [&](auto visit) {
      for (const Run& run : old) {
        run.for_each_row([&](const Row& row) { visit(row.key, row.elements); });
      }
      if (!old_keys) old_keys = builder_.keys();
      for_each_new_piece(visit);
    };
    Run merged = builder_.build(pieces, for_each_piece, arena_);
    keys_ += count_new_keys(std::span{lane.runs}.first(first), *old_keys);

    const bool has_sealed_rows = first < lane.sealed;
    remove(lane, first, end);
    lane.sealed += has_sealed_rows ? 1 : 0;
    row_bytes_ += merged.row_bytes();
    memory_bytes_ += merged.memory_bytes();
    lane.runs.insert(lane.runs.begin() + first, std::move(merged));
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
  RunBuilder<Key, Element> builder_;
  RunArena arena_;
  std::size_t row_bytes_ = 0;
  std::size_t memory_bytes_ = 0;
  std::size_t keys_ = 0;
  bool is_sealed_ = false;
  bool has_been_sealed_ = false;
};

}  // namespace relay::detail
