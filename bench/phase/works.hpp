// What an update does at its owner. Each kind of work says what argument an update has, what the
// update should add to a checksum, and what an entry of the table does add.
#pragma once

#include <algorithm>
#include <array>
#include <cstdint>
#include <optional>
#include <relay/relay.hpp>
#include <vector>

#include "phase/checksum.hpp"

namespace bench::phase {

// These three use what a version of Relay has, so that the benchmark can time earlier ones too.

template <typename Options>
Options map_options() {
  Options options;
  if constexpr (requires { options.may_reorder_keys; }) options.may_reorder_keys = true;
  return options;
}

void walk(const auto& part, auto visit) {
  if constexpr (requires { part.for_each_list(visit); }) {
    part.for_each_list(visit);
  } else {
    part.for_each(visit);
  }
}

auto look_up(const auto& part, std::uint64_t key) {
  if constexpr (requires { part.list(key); }) {
    return std::optional{part.list(key)};
  } else {
    return part.find(key);
  }
}

struct CountWork {
  using Value = std::uint64_t;
  using Operation = relay::Add;
  using Map = relay::HashMap<std::uint64_t, Value>;

  static std::uint64_t argument_of(std::uint64_t /*index*/) { return 1; }
  static void expect(Checksum& sum, std::uint64_t key, std::uint64_t /*index*/) {
    sum.add_key(key, 1);
  }
  static void observe(Checksum& sum, std::uint64_t key, Value count) { sum.add_key(key, count); }
  static bool is_same_entry(const Value& found, const Value& walked) { return &found == &walked; }
};

/// How often a k-mer came, and how often with each base before it and after it.
struct KmerCounts {
  std::uint32_t count;
  std::array<std::uint16_t, 8> extensions;
  RELAY_FIELDS(count, extensions)
};

struct StructWork {
  using Value = KmerCounts;
  /// The argument has the two bases, in two bits each.
  struct Operation {
    void operator()(KmerCounts& counts, const std::uint64_t& bases) const {
      ++counts.count;
      ++counts.extensions[base_before(bases)];
      ++counts.extensions[base_after(bases)];
    }
  };
  using Map = relay::HashMap<std::uint64_t, Value, Operation, std::uint64_t>;

  static std::size_t base_before(std::uint64_t bases) { return bases % 4; }
  static std::size_t base_after(std::uint64_t bases) { return 4 + bases / 4 % 4; }

  static std::uint64_t argument_of(std::uint64_t index) { return index * golden_ratio >> 60; }
  static void expect(Checksum& sum, std::uint64_t key, std::uint64_t index) {
    sum.add_key(key, 1);
    sum.add_extension(key, base_before(argument_of(index)), 1);
    sum.add_extension(key, base_after(argument_of(index)), 1);
  }
  static void observe(Checksum& sum, std::uint64_t key, const Value& counts) {
    sum.add_key(key, counts.count);
    for (std::size_t which = 0; which < counts.extensions.size(); ++which) {
      sum.add_extension(key, which, counts.extensions[which]);
    }
  }
  static bool is_same_entry(const Value& found, const Value& walked) { return &found == &walked; }
};

struct AppendWork {
  using Value = std::vector<std::uint64_t>;
  using Operation = relay::Append;
  using Map = relay::KeyedLists<std::uint64_t, std::uint64_t>;

  static std::uint64_t argument_of(std::uint64_t index) { return index; }
  static void expect(Checksum& sum, std::uint64_t key, std::uint64_t index) {
    sum.add_key(key, 1);
    sum.add_element(key, index);
  }
  static void observe(Checksum& sum, std::uint64_t key, const auto& list) {
    sum.add_key(key, list.size());
    for (const std::uint64_t element : list) sum.add_element(key, element);
  }
  /// No two lists have an element in common.
  static bool is_same_entry(const auto& found, const auto& walked) {
    return std::ranges::equal(found, walked);
  }
};

}  // namespace bench::phase
