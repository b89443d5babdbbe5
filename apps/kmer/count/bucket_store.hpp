// Keeps items in many buckets that all grow at once. When its memory is full, it gives up its
// highest bucket. From then on it first has the others squeezed, and gives up more only if that no
// longer pays. See journal/371-squeezing-buckets.md. A bucket that would take most of the memory
// by itself can't be helped by that, and is turned away for good.
#pragma once

#include <algorithm>
#include <cstddef>
#include <set>
#include <span>
#include <vector>

#include "dna/kmer.hpp"
#include "system/pages.hpp"

namespace kmer {

struct BucketRange {
  int begin = 0;
  int end = 0;

  int size() const { return end - begin; }
  bool contains(int bucket) const { return unsigned(bucket - begin) < unsigned(size()); }
};

template <typename T>
class BucketStore {
 public:
  static constexpr std::size_t chunk_bytes = 4096;
  static constexpr std::size_t chunk_items = chunk_bytes / sizeof(T);

  /// Opens all buckets. Only a single bucket may come to take more than `most_bytes`.
  void grow_to(int buckets, std::size_t most_bytes) {
    tails_.resize(buckets);
    chunks_.resize(buckets);
    squeezed_chunks_.resize(buckets);
    range_ = {0, buckets};
    most_chunks_ = most_bytes / chunk_bytes;
  }

  /// The buckets that have all that was added to them, but for any that were turned away. The
  /// others have nothing.
  BucketRange range() const { return range_; }

  /// None is before some bucket has been given up.
  const std::set<int>& turned_away() const { return turned_away_; }
  void never_turn_away() { may_turn_away_ = false; }

  /// Empties the buckets that are not in the new range.
  void set_range(BucketRange range) {
    for (int bucket = range_.begin; bucket < range_.end; ++bucket) {
      if (!range.contains(bucket)) empty(bucket);
    }
    range_ = range;
  }

  /// `squeeze(bucket)` returns the distinct items of any bucket, each with its number of copies,
  /// or nothing if they are too many.
  template <typename Squeeze>
  void add(int bucket, const T& item, const Squeeze& squeeze) {
    Tail& tail = tails_[bucket];
    if (tail.next == tail.end) [[unlikely]] {
      if (!extend(bucket, squeeze)) return;
    }
    // Too many buckets grow at once for the processor to foresee this.
    __builtin_prefetch(tail.next + 64 / sizeof(T), /*for writing*/ 1);
    *tail.next++ = item;
  }

  std::size_t bytes() const { return chunk_count_ * chunk_bytes; }

  std::size_t item_count() const {
    std::size_t items = 0;
    for (std::size_t bucket = 0; bucket < tails_.size(); ++bucket) {
      items += chunks_[bucket].size() * chunk_items - (tails_[bucket].end - tails_[bucket].next);
    }
    return items;
  }

  void mark() { marked_tails_ = tails_; }

  /// Forgets what was added since the last mark(), if the range is still the same.
  void roll_back() {
    tails_ = marked_tails_;
    for (std::size_t bucket = 0; bucket < tails_.size(); ++bucket) {
      std::vector<T*>& chunks = chunks_[bucket];
      while (!chunks.empty() && chunks.back() + chunk_items != tails_[bucket].end) {
        free_chunks_.push_back(chunks.back());
        chunks.pop_back();
      }
    }
  }

  /// Calls `visit` with spans that together hold the bucket's items.
  template <typename Visitor>
  void for_each_span(std::size_t bucket, Visitor visit) const {
    const std::vector<T*>& chunks = chunks_[bucket];
    if (chunks.empty()) return;
    for (std::size_t index = 0; index + 1 < chunks.size(); ++index) {
      for (std::size_t item = 0; item < chunk_items; item += 64 / sizeof(T)) {
        __builtin_prefetch(chunks[index + 1] + item, /*for writing*/ 0,
                           /*into the second level*/ 2);
      }
      visit(std::span<const T>{chunks[index], chunk_items});
    }
    visit(std::span<const T>{chunks.back(), tails_[bucket].next});
  }

 private:
  static constexpr std::size_t least_slab_chunks = 64;
  static constexpr std::size_t most_slab_chunks = 2048;

  struct Tail {
    T* next = nullptr;
    T* end = nullptr;
  };

  bool is_open(int bucket) const {
    return range_.contains(bucket) && !turned_away_.contains(bucket);
  }

  /// False if the bucket is not open, as it may not be by now.
  template <typename Squeeze>
  [[gnu::noinline]] bool extend(int bucket, const Squeeze& squeeze) {
    while (is_open(bucket) && free_chunks_.empty()) {
      if (chunk_count_ < most_chunks_) {
        add_slab();
      } else {
        make_room(squeeze);
      }
    }
    if (!is_open(bucket)) return false;
    if (tails_[bucket].next == tails_[bucket].end) add_chunk(bucket);
    return true;
  }

  void add_chunk(int bucket) {
    T* const chunk = chunks_[bucket].emplace_back(free_chunks_.back());
    free_chunks_.pop_back();
    tails_[bucket] = {chunk, chunk + chunk_items};
  }

  template <typename Squeeze>
  void make_room(const Squeeze& squeeze) {
    // Until a bucket is given up, roll_back() needs the items as they came.
    if (range_.size() < std::ssize(tails_)) {
      squeeze_next(squeeze);
      if (free_chunks_.empty() && may_turn_away_) curb_largest(squeeze);
    }
    if (!free_chunks_.empty()) return;
    if (range_.size() == 1) return add_slab();
    empty(--range_.end);
  }

  /// The buckets take turns.
  template <typename Squeeze>
  void squeeze_next(const Squeeze& squeeze) {
    for (int left = range_.size(); left > 0; --left) {
      if (!range_.contains(++turn_)) turn_ = range_.begin;
      if (squeeze_if_grown(turn_, squeeze)) return;
    }
  }

  /// False if the bucket has not grown by half since the last time.
  template <typename Squeeze>
  bool squeeze_if_grown(int bucket, const Squeeze& squeeze) {
    if (2 * chunks_[bucket].size() <= 3 * squeezed_chunks_[bucket]) return false;
    if (const auto distinct = squeeze(bucket)) replace(bucket, *distinct);
    squeezed_chunks_[bucket] = chunks_[bucket].size();
    return true;
  }

  template <typename Squeeze>
  void curb_largest(const Squeeze& squeeze) {
    const auto has_most = [&](int bucket) { return 2 * chunks_[bucket].size() > chunk_count_; };
    for (int bucket = range_.begin; bucket < range_.end; ++bucket) {
      if (has_most(bucket)) squeeze_if_grown(bucket, squeeze);
      if (!has_most(bucket)) continue;
      turned_away_.insert(bucket);
      empty(bucket);
    }
  }

  /// That takes no more items than the bucket had.
  void replace(int bucket, std::span<const CountedKmer<T>> distinct) {
    empty(bucket);
    Tail& tail = tails_[bucket];
    for (const auto& [item, copies] : distinct) {
      item.for_copies(copies, [&](const T& scaled) {
        if (tail.next == tail.end) add_chunk(bucket);
        *tail.next++ = scaled;
      });
    }
  }

  void add_slab() {
    const std::size_t allowed = most_chunks_ - std::min(chunk_count_, most_chunks_);
    const std::size_t chunks = std::clamp(allowed, least_slab_chunks, most_slab_chunks);
    T* const slab = slabs_.emplace_back(chunks * chunk_bytes).template as<T>();
    for (std::size_t index = chunks; index-- > 0;)
      free_chunks_.push_back(slab + index * chunk_items);
    chunk_count_ += chunks;
  }

  void empty(int bucket) {
    const std::vector<T*> chunks = std::move(chunks_[bucket]);
    free_chunks_.insert(free_chunks_.end(), chunks.begin(), chunks.end());
    tails_[bucket] = {};
    squeezed_chunks_[bucket] = 0;
  }

  BucketRange range_;
  std::vector<Tail> tails_;
  std::vector<Tail> marked_tails_;
  std::vector<std::vector<T*>> chunks_;
  /// What each bucket had after it was last squeezed.
  std::vector<std::size_t> squeezed_chunks_;
  std::set<int> turned_away_;
  bool may_turn_away_ = true;
  int turn_ = 0;
  std::vector<Pages> slabs_;
  std::vector<T*> free_chunks_;
  std::size_t chunk_count_ = 0;
  std::size_t most_chunks_ = 0;
};

}  // namespace kmer
