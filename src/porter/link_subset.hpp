// Some of a porter's links. There may be hundreds, and a turn should visit only those in use.
#pragma once

#include <bit>
#include <cstddef>
#include <cstdint>
#include <vector>

namespace relay {

class LinkSubset {
 public:
  explicit LinkSubset(std::size_t links) : words_((links + word_bits - 1) / word_bits) {}

  void insert(std::size_t link) { words_[link / word_bits] |= bit_of(link); }
  void erase(std::size_t link) { words_[link / word_bits] &= ~bit_of(link); }

  /// In rising order. `visit` may erase the link that it is given.
  void for_each(auto visit) const {
    for (std::size_t word = 0; word < words_.size(); ++word) {
      for (std::uint64_t bits = words_[word]; bits != 0; bits &= bits - 1) {
        visit(word * word_bits + std::countr_zero(bits));
      }
    }
  }

 private:
  static constexpr std::size_t word_bits = 64;

  static std::uint64_t bit_of(std::size_t link) { return std::uint64_t{1} << link % word_bits; }

  std::vector<std::uint64_t> words_;
};

}  // namespace relay
