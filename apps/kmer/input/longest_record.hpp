// Finds the length of the longest record. A record may span several shares, so each share notes how
// much it has of the records at its ends.
#pragma once

#include <algorithm>
#include <cstdint>

namespace kmer {

class LongestRecord {
 public:
  void add_bases(std::uint64_t bases) { last_ += bases; }

  void begin_record() {
    if (has_begun_) {
      longest_whole_ = bases();
    } else {
      before_first_ = last_;
    }
    has_begun_ = true;
    last_ = 0;
  }

  /// `next` is of the text that follows.
  void append(const LongestRecord& next) {
    if (next.has_begun_) {
      add_bases(next.before_first_);
      begin_record();
      longest_whole_ = std::max(longest_whole_, next.longest_whole_);
    }
    add_bases(next.last_);
  }

  std::uint64_t bases() const { return std::max(longest_whole_, last_); }

 private:
  bool has_begun_ = false;
  std::uint64_t before_first_ = 0;
  std::uint64_t longest_whole_ = 0;
  std::uint64_t last_ = 0;
};

}  // namespace kmer
