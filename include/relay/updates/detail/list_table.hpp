// The table behind keyed lists, which lie in one of two forms.
//
// A small table has a std::vector for each list. Once appends wait in a log, the lists are packed
// into runs, which take no allocation for each and are a commit's pieces as they lie. The vectors
// then hold only what has been appended since, without the log. Whoever asks for a std::vector, or
// erases, has all lists unpacked for good. So does a program that keeps reading after a few
// appends. See journal/1850-lists-in-runs.md and journal/2062-when-packed-lists-do-not-pay.md.
#pragma once

#include <algorithm>
#include <atomic>
#include <cstddef>
#include <memory>
#include <mutex>
#include <optional>
#include <span>
#include <utility>
#include <vector>

#include "relay/base/detail/own_work.hpp"
#include "relay/updates/detail/encoding.hpp"
#include "relay/updates/detail/hash_table.hpp"
#include "relay/updates/detail/key_log.hpp"
#include "relay/updates/detail/loaded_rows.hpp"
#include "relay/updates/detail/packed_lists.hpp"

namespace relay::detail {

/// Several threads may call its const functions at once, although those change its form.
/// What packs or unpacks is never inlined, or each flattened loop that meets a list would hold it.
template <KeyType Key, typename Element>
class ListTable : public HashTable<Key, std::vector<Element>> {
 public:
  using List = std::vector<Element>;
  using Vectors = HashTable<Key, List>;
  using Packed = PackedLists<Key, Element>;

  ListTable() = default;
  ListTable(const ListTable& other) : ListTable(other, std::unique_lock{other.mutex_}) {}
  ListTable(ListTable&& other) noexcept
      : Vectors(std::move(other.vectors())), is_unpacked_(other.is_unpacked_) {
    set_runs(std::move(other.runs_));
    loaded_ = std::exchange(other.loaded_, std::nullopt);
  }
  ListTable& operator=(const ListTable& other) {
    if (this != &other) *this = ListTable{other};
    return *this;
  }
  ListTable& operator=(ListTable&& other) noexcept {
    vectors() = std::move(other.vectors());
    is_unpacked_ = other.is_unpacked_;
    end_reading();
    set_runs(std::move(other.runs_));
    loaded_ = std::exchange(other.loaded_, std::nullopt);
    return *this;
  }
  ~ListTable() = default;

  static ListTable as_made() { return {}; }

  bool is_packed() const { return is_packed_.load(std::memory_order_acquire); }
  bool may_pack() const { return !is_unpacked_; }
  /// Only for the thread that updates.
  std::size_t run_bytes() const { return runs_ ? runs_->run_bytes() : 0; }

  /// Only if it may_pack(), and is empty or not packed. The rows that are loaded until its first
  /// use are then packed, and never become vectors.
  [[gnu::noinline]] void begin_loading() {
    LoadedRows<Key, Element> rows;
    vectors().for_each([&](const Key& key, const List& list) {
      Bytes header;
      put_all(header, key, std::uint64_t{list.size()});
      rows.add(lane_of(key), RowEffect::replaces, header,
               {reinterpret_cast<const char*>(list.data()), list.size() * sizeof(Element)});
    });
    auto runs = std::make_unique<Packed>(this->slot_order());
    if (Vectors::size() > 0) drop_vectors();
    end_reading();
    set_runs(std::move(runs));
    loaded_ = std::move(rows);
  }
  /// Says that its operation only appends, so that a load may begin_loading() later.
  void allow_loading() { allows_loading_ = true; }
  bool may_begin_loading() const { return allows_loading_ && may_pack() && !is_packed(); }
  bool is_loading() const { return loaded_.has_value() && Vectors::size() == 0; }
  /// Only if is_loading().
  void load(const Key& key, RowEffect effect, std::string_view row) {
    loaded_->add(lane_of(key), effect, row);
  }

  /// A vector is there twice whenever it grows. From this size on, that is worth packing any table.
  bool has_long_vector(const Key& key) const {
    constexpr std::size_t least_bytes = 8 * LongList<Key>::least_bytes;
    const List* const list = Vectors::find(key);
    return list != nullptr && list->size() * sizeof(Element) >= least_bytes;
  }
  /// Call it after that many appends that did not wait in a log. It looks at the key of one, which
  /// it draws, since any fixed place may miss a list that is appended to in a regular pattern.
  void pack_if_long(std::size_t appends, auto key_at) {
    if (!may_pack()) return;
    const std::size_t drawn = (hash_key(++draws_) >> 32) * appends >> 32;
    if (!has_long_vector(key_at(drawn))) return;
    if (!runs_) set_runs(std::make_unique<Packed>(this->slot_order()));
    // No read has asked for this, so it is no reason to unpack.
    const std::size_t cost = packing_cost_;
    pack_vectors();
    packing_cost_ = cost;
  }

  /// Call it before any update.
  void end_reading() {
    readable_.store(nullptr, std::memory_order_relaxed);
    retired_.reset();
  }

  /// All the lists, which stay as they are until end_reading(). Null if the vectors have them.
  const Packed* readable_runs() const {
    if (const Packed* const runs = readable_.load(std::memory_order_acquire)) return runs;
    unpack_if_cheaper();
    return with_runs(
        [this](const Packed& runs) {
          readable_.store(&runs, std::memory_order_release);
          return &runs;
        },
        []() -> const Packed* { return nullptr; });
  }

  /// Returns use_runs(all the lists) under a lock, or use_vectors() if those have them.
  auto with_runs(auto use_runs, auto use_vectors) const {
    if (is_packed()) {
      const std::scoped_lock lock{mutex_};
      if (runs_) {
        const_cast<ListTable&>(*this).pack_vectors();
        return use_runs(*runs_);
      }
    }
    return use_vectors();
  }

  /// For a read that is no commit's. A few appends are dear to pack, since each lane gets a run.
  /// Once that has cost as much as unpacking will, the vectors take over. Commits need the runs.
  void unpack_if_cheaper() const {
    if (!is_packed()) return;
    const std::scoped_lock lock{mutex_};
    if (!runs_ || runs_->has_been_sealed() || Vectors::size() == 0) return;
    if (packing_cost_ > runs_->size() + runs_->row_bytes() / bytes_like_a_key) {
      const_cast<ListTable&>(*this).unpack_runs();
    }
  }

  /// From then on the vectors have all the lists. It only adds to those, so no slot is freed.
  void unpack() const {
    if (is_packed()) [[unlikely]] {
      const std::scoped_lock lock{mutex_};
      if (runs_) const_cast<ListTable&>(*this).unpack_runs();
    }
  }

  /// Appends a lane's records, each a key and an element. If there is no memory, the log keeps just
  /// those that were not appended.
  [[gnu::noinline]] void pack_lane(KeyLog& log, std::size_t lane) {
    constexpr std::size_t record_bytes = sizeof(Key) + sizeof(Element);
    // This bounds the builder's scratch memory.
    constexpr std::size_t most_blocks = 4096;
    if (!runs_) set_runs(std::make_unique<Packed>(this->slot_order()));
    pack_vectors();
    while (log.has_keys_in(lane)) {
      const KeyLog::Blocks blocks = log.blocks_of(lane, most_blocks);
      std::size_t records = 0;
      for (const auto block : blocks) records += block.size() / record_bytes;
      runs_->append(lane, records, records * sizeof(Element), [&](auto visit) {
        for_each_record<record_bytes>(blocks, [&](const std::byte* record) {
          visit(read_unaligned<Key>(record), std::span{record + sizeof(Key), sizeof(Element)});
        });
      });
      packing_cost_ -= std::min(packing_cost_, records / records_like_a_key);
      for (const auto block : blocks) log.pop(lane, block.size());
    }
  }

 private:
  // Costs are in what one key takes to unpack.
  static constexpr std::size_t cost_of_packing_a_vector = 8;
  static constexpr std::size_t bytes_like_a_key = 512;
  /// So many appends save that much, if they go from the log into runs.
  static constexpr std::size_t records_like_a_key = 2;

  ListTable(const ListTable& other, std::unique_lock<std::mutex> /*of the other*/)
      : Vectors(other), is_unpacked_(other.is_unpacked_) {
    if (other.runs_) set_runs(std::make_unique<Packed>(*other.runs_));
    loaded_ = other.loaded_;
  }

  Vectors& vectors() { return *this; }
  std::size_t lane_of(const Key& key) const { return this->prefixes()(key) % KeyLog::lanes; }

  void drop_vectors() { vectors() = Vectors{this->slot_order()}; }

  /// No commit has seen them in this table.
  void set_runs(std::unique_ptr<Packed> runs) {
    runs_ = std::move(runs);
    packing_cost_ = 0;
    if (runs_) runs_->break_seal();
    // Its partner is the load in is_packed().
    is_packed_.store(runs_ != nullptr, std::memory_order_release);
  }

  [[gnu::noinline]] void pack_loaded() {
    if (!loaded_) return;
    const OwnWork own;
    loaded_->move_into(*runs_);
    loaded_.reset();
  }

  [[gnu::noinline]] void pack_vectors() {
    pack_loaded();
    if (vectors().size() == 0 && !vectors().is_large()) return;
    const OwnWork own;
    if (runs_->size() > 0) packing_cost_ += cost_of_packing_a_vector * vectors().size();
    struct Waiting {
      std::size_t lane;
      const Key* key;
      List* list;
    };
    std::vector<Waiting> all;
    all.reserve(vectors().size());
    vectors().for_each([&](const Key& key, List& list) {
      all.push_back({lane_of(key), &key, &list});
    });
    std::ranges::sort(all, {}, &Waiting::lane);
    for (auto end = all.begin(); end != all.end();) {
      const auto first = end;
      std::size_t elements = 0;
      for (; end != all.end() && end->lane == first->lane; ++end) elements += end->list->size();
      const std::span<const Waiting> lists{first, end};
      runs_->append(first->lane, lists.size(), elements * sizeof(Element), [&](auto visit) {
        for (const Waiting& each : lists) visit(*each.key, std::as_bytes(std::span{*each.list}));
      });
      // If a later lane gets no memory, these add nothing the next time.
      for (const Waiting& each : lists) *each.list = List{};
    }
    drop_vectors();
  }

  [[gnu::noinline]] void unpack_runs() {
    const OwnWork own;
    pack_loaded();
    if (readable_.load(std::memory_order_relaxed) != nullptr) {
      retired_ = std::exchange(runs_, std::make_unique<Packed>(*runs_));
      readable_.store(nullptr, std::memory_order_relaxed);
    }
    vectors().reserve(runs_->size());
    for (std::size_t lane = 0, left = KeyLog::lanes; left > 0; --left) {
      runs_->take_lane(
          lane, [this](const Key& key, GrowingBytes& elements) { move_in_front(key, elements); },
          [this](const auto& run) { put_in_front(run); });
      lane = KeyLog::lane_after(lane);
    }
    is_unpacked_ = true;
    set_runs(nullptr);
  }

  /// If there is no memory, the elements stay where they are.
  void move_in_front(const Key& key, GrowingBytes& elements) {
    if (elements.size() == 0) return;
    List& list = vectors().find_or_insert(key);
    List whole;
    whole.reserve(elements.size() / sizeof(Element) + list.size());
    ask_for_huge_pages(whole.data(), elements.size());
    std::move(elements).drain(sizeof(Element), [&](std::span<const std::byte> step) {
      Packed::Run::insert(whole, whole.size(), step);
    });
    whole.insert(whole.end(), list.begin(), list.end());
    list = std::move(whole);
  }

  /// All memory comes first, so that no element has been copied if there is none.
  void put_in_front(const typename Packed::Run& run) {
    using Row = typename Packed::Row;
    std::vector<List*> lists;
    lists.reserve(run.keys());
    run.for_each_row([&](const Row& row) {
      __builtin_prefetch(vectors().whereabouts_of(row.key).address, /*for writing*/ 0, 2);
    });
    // Growth moves lists. The second time round, none is new.
    for (std::size_t bytes = 0, segments = 0;
         bytes != vectors().memory_bytes() || segments != vectors().segment_count();) {
      bytes = vectors().memory_bytes();
      segments = vectors().segment_count();
      lists.clear();
      run.for_each_row([&](const Row& row) {
        const std::uint64_t hash = vectors().whereabouts_of(row.key).hash;
        List& list = *lists.emplace_back(&vectors().insert_or_find(row.key, hash));
        list.reserve(list.size() + row.elements.size() / sizeof(Element));
      });
    }
    auto list = lists.begin();
    run.for_each_row([&](const Row& row) { Packed::Run::insert(**list++, 0, row.elements); });
  }

  std::unique_ptr<Packed> runs_;
  /// They come before all that the vectors have. The runs have none of their lanes.
  std::optional<LoadedRows<Key, Element>> loaded_;
  /// Whether there are runs, for readers without the lock.
  std::atomic<bool> is_packed_ = false;
  bool is_unpacked_ = false;
  bool allows_loading_ = false;
  /// What packing vectors has cost since the lists were first packed, less what the runs have
  /// saved.
  std::size_t packing_cost_ = 0;
  std::uint64_t draws_ = 0;
  /// The runs, once they have all the lists and a reader has been given them.
  mutable std::atomic<const Packed*> readable_ = nullptr;
  /// Runs that were unpacked while a reader may have had them.
  std::unique_ptr<Packed> retired_;
  mutable std::mutex mutex_;
};

template <typename Table>
concept HasRuns = requires(const Table& table) {
  table.unpack();
};

}  // namespace relay::detail
