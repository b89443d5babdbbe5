// records.py in C++, with each type at its own size and each operation compiled.
//
//   cmake --build build --target records-in-cpp
//   relay run -n 3 --emulate-nodes 3 build/bin/records-in-cpp KEYS
#include <algorithm>
#include <array>
#include <chrono>
#include <cstring>
#include <iostream>
#include <random>
#include <relay/relay.hpp>

namespace {

constexpr std::size_t update_count = 1 << 23;

using Extensions = std::array<std::uint16_t, 9>;
using Barcode = std::array<char, 20>;

struct Summary {
  std::uint64_t count = 0;
  double sum = 0;
  double least = 1e300;
  double most = -1e300;
};

struct Place {
  std::uint32_t read = 0;
  std::uint16_t at = 0;
};

struct Edge {
  std::uint64_t to = 0;
  double weight = 0;
};

struct Merge {
  void operator()(Extensions& counts, const Extensions& more) const {
    for (std::size_t at = 0; at < counts.size(); ++at) counts[at] += more[at];
  }
  void operator()(Summary& summary, const Summary& more) const {
    summary = {summary.count + more.count, summary.sum + more.sum,
               std::min(summary.least, more.least), std::max(summary.most, more.most)};
  }
  template <std::integral Bits>
  void operator()(Bits& bits, const Bits& more) const {
    bits |= more;
  }
};

template <typename Container, typename Key, typename Argument>
void measure(const relay::Job& job, const char* name, const std::vector<Key>& keys, Argument one) {
  relay::Updates updates{job};
  Container container{updates, {.may_reorder_keys = true}};
  const std::vector<Argument> values(keys.size(), one);
  if (updates.finish() == relay::Status::failed) return;
  const auto began = std::chrono::steady_clock::now();
  for (std::size_t at = 0; at < keys.size(); ++at) container.update(keys[at], values[at]);
  if (updates.finish() == relay::Status::failed || job.rank() != 0) return;
  const std::chrono::duration<double, std::nano> time = std::chrono::steady_clock::now() - began;
  std::cout << name << ' ' << time.count() / update_count << std::endl;
}

}  // namespace

int main(int argc, char** argv) {
  using relay::HashMap;
  using Number = std::uint64_t;
  const relay::Job job = relay::Job::join();
  const Number key_count = argc > 1 ? std::stoull(argv[1]) : 1000;
  std::mt19937_64 random(job.rank());
  std::vector<Number> keys(update_count);
  std::vector<Barcode> barcodes(update_count);
  for (std::size_t at = 0; at < update_count; ++at) {
    keys[at] = random() % key_count;
    for (const int offset : {0, 8}) std::memcpy(&barcodes[at][offset], &keys[at], sizeof(Number));
  }
  measure<HashMap<Number, Extensions, Merge>>(job, "extensions", keys,
                                              Extensions{1, 1, 1, 1, 1, 1, 1, 1, 1});
  measure<HashMap<Number, Summary, Merge>>(job, "summary", keys, Summary{1, 1, 1, 1});
  measure<HashMap<Number, std::uint8_t, Merge>>(job, "or-8", keys, std::uint8_t{1});
  measure<HashMap<Number, Number, Merge>>(job, "or-64", keys, Number{1});
  measure<relay::KeyedLists<Number, Place>>(job, "places", keys, Place{1, 1});
  measure<relay::KeyedLists<Number, Edge>>(job, "edges", keys, Edge{1, 1});
  measure<HashMap<Barcode, std::int64_t>>(job, "barcodes", barcodes, std::int64_t{1});
}
