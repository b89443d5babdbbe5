// Counts the k-mers of one bucket at a time.
//
// Reads that cover the same place mostly give the same super-k-mers. So those are counted first,
// and each distinct one is taken apart only once.
#pragma once

#include <cstddef>
#include <span>
#include <vector>

#include "count/bucket_store.hpp"
#include "count/count_table.hpp"
#include "count/super_kmer.hpp"
#include "team/team.hpp"

namespace kmer {

template <KmerWord Word>
class BucketCounter {
 public:
  using Item = SuperKmer<Word>;

  BucketCounter(Team& team, int length, Strands strands)
      : team_(team), length_(length), strands_(strands) {}

  /// Valid until the next call.
  std::span<const CountedKmer<Word>> count(const BucketStore<Item>& buckets, int bucket) {
    buckets.for_each_span(bucket, [&](std::span<const Item> items) {
      add_items(items);
      team_.tick();
    });
    if (strands_ == Strands::both) {
      add_kmers<Strands::both>(items_.take_all());
    } else {
      add_kmers<Strands::forward>(items_.take_all());
    }
    return kmers_.take_all();
  }

  /// Valid until the next call of either. It does not attend, so it may run within an epoch.
  std::span<const CountedKmer<Item>> count_items(const BucketStore<Item>& buckets, int bucket) {
    buckets.for_each_span(bucket, [&](std::span<const Item> items) { add_items(items); });
    return items_.take_all();
  }

 private:
  static constexpr std::ptrdiff_t batch_size = 512;

  void add_items(std::span<const Item> items) {
    const int length = length_;
    const bool joins_strands = strands_ == Strands::both;
    CountedKmer<Item>* end = item_batch_.data();
    for (const Item& item : items)
      *end++ = {(joins_strands ? item.on_lower_strand(length) : item).one_copy(), item.weight()};
    items_.add({item_batch_.data(), end});
  }

  template <Strands Counted>
  [[gnu::flatten]] void add_kmers(std::span<const CountedKmer<Item>> items) {
    const int length = length_;
    CountedKmer<Word>* const begin = kmer_batch_.data();
    CountedKmer<Word>* end = begin;
    for (const auto& [item, copies] : items) {
      end = item.template expand<Counted>(length, copies, end);
      if (end - begin >= batch_size) {
        kmers_.add({begin, end});
        end = begin;
        team_.tick();
      }
    }
    kmers_.add({begin, end});
  }

  Team& team_;
  int length_;
  Strands strands_;
  CountTable<Item> items_;
  CountTable<Word> kmers_;
  std::vector<CountedKmer<Item>> item_batch_{BucketStore<Item>::chunk_items};
  std::vector<CountedKmer<Word>> kmer_batch_{batch_size + Item::max_kmers};
};

}  // namespace kmer
