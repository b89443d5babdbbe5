// Counts the k-mers of one bucket at a time.
//
// Reads that cover the same place mostly give the same super-k-mers. So those are counted first,
// and each distinct one is taken apart only once.
//
// The tables have a bound. A bucket with more distinct k-mers, as when millions of them share an
// adapter and so a minimizer, is counted in sweeps, each for a range of the k-mers' hashes.
#pragma once

#include <algorithm>
#include <cstddef>
#include <functional>
#include <optional>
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
  using Counts = std::span<const CountedKmer<Word>>;

  BucketCounter(Team& team, int length, Strands strands)
      : team_(team), length_(length), strands_(strands) {}

  /// Whatever this says, the tables may hold an ordinary bucket.
  void allow_bytes(std::uint64_t bytes) {
    constexpr std::size_t bytes_per_kmer =
        CountTable<Word>::most_bytes_per_entry() +
        CountTable<Item>::most_bytes_per_entry() / kmers_per_item;
    most_kmers_ = std::clamp<std::size_t>(bytes / bytes_per_kmer, ordinary_kmers, 1 << 30);
  }

  /// `take` gets the counts in pieces no longer than those of an ordinary bucket.
  void count(const BucketStore<Item>& buckets, int bucket,
             const std::function<void(Counts)>& take) {
    for (sweep_ = {}; sweep_.first < all_hashes; sweep_.first += sweep_.width) {
      buckets.for_each_span(bucket, [&](std::span<const Item> items) {
        add_items(items);
        if (are_items_too_many()) take_items_apart();
        team_.tick();
      });
      take_items_apart();
      const Counts all = kmers_.take_all();
      for (std::size_t first = 0; first < all.size(); first += ordinary_kmers) {
        take(all.subspan(first, std::min(ordinary_kmers, all.size() - first)));
        if (first > 0 || sweep_.width < all_hashes) team_.attend();
      }
    }
  }

  /// Valid until the next call of either, and nothing if too many are distinct. It does not attend,
  /// so it may run within an epoch.
  std::optional<std::span<const CountedKmer<Item>>> count_items(const BucketStore<Item>& buckets,
                                                                int bucket) {
    buckets.for_each_span(bucket, [&](std::span<const Item> items) {
      if (!are_items_too_many()) add_items(items);
    });
    const bool is_whole = !are_items_too_many();
    const auto distinct = items_.take_all();
    return is_whole ? std::optional{distinct} : std::nullopt;
  }

 private:
  static constexpr std::ptrdiff_t batch_size = 512;
  static constexpr std::size_t ordinary_kmers = 80'000;
  static constexpr std::size_t kmers_per_item = 4;
  static constexpr std::uint64_t all_hashes = std::uint64_t{1} << 32;

  struct Sweep {
    std::uint64_t first = 0;
    std::uint64_t width = all_hashes;

    auto leaves_out() const {
      return [*this](const CountedKmer<Word>& entry) {
        return spreading_hash(entry.kmer) - first >= width;
      };
    }
  };

  bool are_items_too_many() const { return items_.size() > most_kmers_ / kmers_per_item; }

  void take_items_apart() {
    if (strands_ == Strands::both) {
      add_kmers<Strands::both>(items_.take_all());
    } else {
      add_kmers<Strands::forward>(items_.take_all());
    }
  }

  void add_batch(CountedKmer<Word>* begin, CountedKmer<Word>* end) {
    if (sweep_.width < all_hashes) [[unlikely]] {
      end = std::remove_if(begin, end, sweep_.leaves_out());
    }
    kmers_.add({begin, end});
    if (kmers_.size() > most_kmers_) [[unlikely]] {
      narrow_sweep();
    }
  }

  [[gnu::noinline]] void narrow_sweep() {
    sweep_.width = (sweep_.width + 1) / 2;
    kmers_.erase_if(sweep_.leaves_out());
  }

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
        add_batch(begin, end);
        end = begin;
        team_.tick();
      }
    }
    add_batch(begin, end);
  }

  Team& team_;
  int length_;
  Strands strands_;
  std::size_t most_kmers_ = ordinary_kmers;
  Sweep sweep_;
  CountTable<Item> items_;
  CountTable<Word> kmers_;
  std::vector<CountedKmer<Item>> item_batch_{BucketStore<Item>::chunk_items};
  std::vector<CountedKmer<Word>> kmer_batch_{batch_size + Item::max_kmers};
};

}  // namespace kmer
