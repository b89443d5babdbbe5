// Keeps items in many buckets that all grow at once, without ever moving them.
#pragma once

#include <cstddef>
#include <span>
#include <vector>

#include "system/pages.hpp"

namespace kmer {

template <typename T>
class BucketStore {
 public:
  void grow_to(std::size_t buckets) {
    tails_.resize(buckets);
    chunks_.resize(buckets);
  }

  void add(std::size_t bucket, const T& item) {
    Tail& tail = tails_[bucket];
    if (tail.next == tail.end) [[unlikely]] {
      tail.next = chunks_[bucket].emplace_back(take_chunk());
      tail.end = tail.next + chunk_items;
    }
    // Too many buckets grow at once for the processor to foresee this.
    __builtin_prefetch(tail.next + 64 / sizeof(T), /*for writing*/ 1);
    *tail.next++ = item;
  }

  std::size_t item_count() const {
    std::size_t items = 0;
    for (std::size_t bucket = 0; bucket < tails_.size(); ++bucket) {
      items += chunks_[bucket].size() * chunk_items - (tails_[bucket].end - tails_[bucket].next);
    }
    return items;
  }

  void mark() { marked_tails_ = tails_; }

  /// Forgets what was added since the last mark(). Its memory is not used again.
  void roll_back() {
    tails_ = marked_tails_;
    for (std::size_t bucket = 0; bucket < tails_.size(); ++bucket) {
      std::vector<T*>& chunks = chunks_[bucket];
      while (!chunks.empty() && chunks.back() + chunk_items != tails_[bucket].end)
        chunks.pop_back();
    }
  }

  /// Calls `visit` with spans that together hold the bucket's items.
  template <typename Visitor>
  void for_each_span(std::size_t bucket, Visitor visit) const {
    for (const T* const chunk : chunks_[bucket]) {
      const bool is_last = chunk == chunks_[bucket].back();
      visit(std::span<const T>{chunk, is_last ? tails_[bucket].next : chunk + chunk_items});
    }
  }

 private:
  static constexpr std::size_t chunk_items = 4096 / sizeof(T);
  static constexpr std::size_t chunks_per_slab = 2048;

  struct Tail {
    T* next = nullptr;
    T* end = nullptr;
  };

  T* take_chunk() {
    const std::size_t index = chunks_taken_ % chunks_per_slab;
    if (index == 0) slabs_.emplace_back(chunks_per_slab * chunk_items * sizeof(T));
    ++chunks_taken_;
    return slabs_.back().as<T>() + index * chunk_items;
  }

  std::vector<Tail> tails_;
  std::vector<Tail> marked_tails_;
  std::vector<std::vector<T*>> chunks_;
  std::vector<Pages> slabs_;
  std::size_t chunks_taken_ = 0;
};

}  // namespace kmer
