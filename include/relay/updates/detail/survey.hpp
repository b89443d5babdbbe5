// Merges a short run of updates in an exact table, to find out which keys repeat.
#pragma once

#include <algorithm>
#include <cstddef>
#include <cstdint>
#include <span>
#include <vector>

#include "relay/updates/key.hpp"

namespace relay::detail {

template <KeyType Key, Item Value>
struct KeyedValue {
  Key key;
  Value value;
};

template <KeyType Key, Item Value>
class Survey {
 public:
  struct Finding : KeyedValue<Key, Value> {
    std::uint32_t updates;
  };

  Survey() { findings_.reserve(long_updates); }

  /// Only until is_complete().
  void add(const Key& key, const Value& value, const auto& operation) {
    ++updates_;
    std::uint16_t& number = numbers_[index_of(key)];
    if (number == 0) {
      findings_.push_back({{key, value}, 1});
      number = static_cast<std::uint16_t>(findings_.size());
      return;
    }
    Finding& finding = findings_[number - 1];
    operation(finding.value, value);
    if (++finding.updates == 2) ++pairs_;
    if (finding.updates == 3) --pairs_;
  }

  /// Many keys that came just twice are a sign of many warm ones, which take longer to show.
  bool is_complete() const {
    return updates_ >= long_updates || (updates_ >= short_updates && pairs_ < many_pairs);
  }

  std::uint32_t updates() const { return updates_; }
  /// The caller may reorder them, if it calls clear() next.
  std::span<Finding> findings() { return findings_; }

  void clear() {
    if (findings_.empty()) return;
    findings_.clear();
    std::ranges::fill(numbers_, 0);
    updates_ = pairs_ = 0;
  }

  std::size_t memory_bytes() const {
    return findings_.capacity() * sizeof(Finding) + numbers_.capacity() * sizeof(std::uint16_t);
  }

 private:
  static constexpr std::uint32_t short_updates = 1024;
  static constexpr std::uint32_t long_updates = 4096;
  static constexpr std::uint32_t many_pairs = 16;
  static constexpr std::size_t index_count = 2 * long_updates;

  /// Where the key is filed, or the free place where it belongs.
  std::size_t index_of(const Key& key) const {
    std::size_t index = hash_key(key) % index_count;
    while (numbers_[index] != 0 && !is_same_key(findings_[numbers_[index] - 1].key, key)) {
      index = (index + 1) % index_count;
    }
    return index;
  }

  std::vector<Finding> findings_;
  /// Of findings, counted from one, with linear probing.
  std::vector<std::uint16_t> numbers_ = std::vector<std::uint16_t>(index_count);
  std::uint32_t updates_ = 0;
  /// Keys that have come exactly twice.
  std::uint32_t pairs_ = 0;
};

}  // namespace relay::detail
