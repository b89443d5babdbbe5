// Adds up the bases in records that are longer than most reads. A record may span several shares,
// so each share notes how much it has of the records at its ends.
#pragma once

#include <cstdint>

namespace kmer {

class LongRecords {
 public:
  /// Few runs of long reads have a higher N50, and few finished assemblies a lower one.
  static constexpr std::uint64_t longest_read = 30'000;

  void add_bases(std::uint64_t bases) { last_ += bases; }

  void begin_record() {
    if (has_begun_) {
      in_whole_ones_ = bases();
    } else {
      before_first_ = last_;
    }
    has_begun_ = true;
    last_ = 0;
  }

  /// `next` is of the text that follows.
  void append(const LongRecords& next) {
    if (next.has_begun_) {
      add_bases(next.before_first_);
      begin_record();
      in_whole_ones_ += next.in_whole_ones_;
    }
    add_bases(next.last_);
  }

  std::uint64_t bases() const { return in_whole_ones_ + (last_ > longest_read ? last_ : 0); }

 private:
  bool has_begun_ = false;
  std::uint64_t before_first_ = 0;
  std::uint64_t in_whole_ones_ = 0;
  std::uint64_t last_ = 0;
};

}  // namespace kmer
