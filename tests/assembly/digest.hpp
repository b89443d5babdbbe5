// Sums by which the results of two assemblies are compared, whatever their order.
#pragma once

#include <array>
#include <cstdint>
#include <iostream>
#include <string_view>

class Digest {
 public:
  void add_node(std::uint64_t kmer, unsigned edges) { add(0, kmer ^ mix(edges)); }
  void add_read(std::uint64_t kmer, std::uint64_t read) { add(1, kmer ^ mix(read)); }
  void add_contig(std::string_view bases) {
    std::uint64_t hash = 0;
    for (const char base : bases) hash = mix(hash + base);
    add(2, hash);
  }

  void operator+=(const Digest& other) {
    for (std::size_t at = 0; at < sums_.size(); ++at) sums_[at] += other.sums_[at];
  }

  void print() const {
    std::cout << "result";
    for (std::size_t kind = 0; const char* name : {"nodes", "reads", "contigs"}) {
      std::cout << ' ' << name << ' ' << sums_[2 * kind] << ' ' << std::hex << sums_[2 * kind + 1]
                << std::dec;
      ++kind;
    }
    std::cout << std::endl;
  }

 private:
  static std::uint64_t mix(std::uint64_t word) {
    word += 0x9e3779b97f4a7c15;
    word = (word ^ word >> 30) * 0xbf58476d1ce4e5b9;
    word = (word ^ word >> 27) * 0x94d049bb133111eb;
    return word ^ word >> 31;
  }

  void add(std::size_t kind, std::uint64_t word) {
    ++sums_[2 * kind];
    sums_[2 * kind + 1] += mix(word);
  }

  std::array<std::uint64_t, 6> sums_{};
};
