// Traffic patterns: which process owns a key. They use the key's upper half and leave the lower
// half to the work. Each is cheap to copy, so that a loop can keep it in registers.
#pragma once

#include <cstdint>
#include <limits>
#include <memory>
#include <variant>
#include <vector>

namespace bench {

/// A fair choice among the targets, and a fair fraction of 2^32, from one multiplication.
struct Draw {
  int target;
  std::uint32_t fraction;

  static Draw from_key(std::uint64_t key, std::uint64_t targets) {
    const std::uint64_t scaled = (key >> 32) * targets;
    return {static_cast<int>(scaled >> 32), static_cast<std::uint32_t>(scaled)};
  }

  static constexpr std::uint32_t fraction_of(double share) {
    return static_cast<std::uint32_t>(share * std::numeric_limits<std::uint32_t>::max());
  }
};

class UniformPattern {
 public:
  explicit UniformPattern(int targets) : targets_(targets) {}

  int owner(std::uint64_t key) const { return Draw::from_key(key, targets_).target; }

 private:
  std::uint64_t targets_;
};

/// 30% of the keys go to rank 0, and the rest are spread evenly over all ranks.
class HotPattern {
 public:
  explicit HotPattern(int targets) : targets_(targets) {}

  int owner(std::uint64_t key) const {
    const Draw draw = Draw::from_key(key, targets_);
    // Arithmetic, because a branch here would be mispredicted three times in ten.
    return draw.target * static_cast<int>(draw.fraction >= Draw::fraction_of(0.3));
  }

 private:
  std::uint64_t targets_;
};

/// As HotPattern, but that 30% falls on only 16 keys.
struct HotKeysPattern : HotPattern {
  explicit HotKeysPattern(int targets) : HotPattern(targets), targets_(targets) {}

  std::uint64_t key_for(std::uint64_t drawn) const {
    // A key whose upper half is zero belongs to rank 0.
    const std::uint64_t hot_key = drawn % 16 + (1 << 20);
    const bool is_hot = Draw::from_key(drawn, targets_).fraction < Draw::fraction_of(0.3);
    return drawn ^ ((drawn ^ hot_key) & -std::uint64_t{is_hot});
  }

 private:
  std::uint64_t targets_;
};

/// Rank r gets a share in proportion to 1 / (r + 1), by Walker's alias method.
class ZipfPattern {
 public:
  explicit ZipfPattern(int targets) : targets_(targets), columns_(build_columns(targets)) {}

  int owner(std::uint64_t key) const {
    const Draw draw = Draw::from_key(key, targets_);
    const Column column = columns_[draw.target];
    return draw.target + column.alias_offset * static_cast<int>(draw.fraction >= column.kept);
  }

 private:
  /// A rank keeps part of the draws that fall on it and gives the rest to one other.
  struct Column {
    std::uint32_t kept = 0;
    int alias_offset = 0;
  };

  static std::shared_ptr<const Column[]> build_columns(int targets) {
    double harmonic = 0;
    for (int rank = 0; rank < targets; ++rank) harmonic += 1.0 / (rank + 1);

    std::vector<double> demand(targets);  // In columns.
    std::vector<int> light;
    std::vector<int> heavy;
    for (int rank = 0; rank < targets; ++rank) {
      demand[rank] = targets / (harmonic * (rank + 1));
      (demand[rank] < 1 ? light : heavy).push_back(rank);
    }

    auto columns = std::make_unique<Column[]>(targets);
    while (!light.empty() && !heavy.empty()) {
      const int giver = light.back();
      const int taker = heavy.back();
      light.pop_back();
      columns[giver] = {Draw::fraction_of(demand[giver]), taker - giver};
      demand[taker] -= 1 - demand[giver];
      if (demand[taker] < 1) {
        heavy.pop_back();
        light.push_back(taker);
      }
    }
    return columns;
  }

  std::uint64_t targets_;
  std::shared_ptr<const Column[]> columns_;
};

/// The key to send in place of one drawn from the stream. Both have the same owner.
template <typename Pattern>
std::uint64_t key_under(const Pattern& pattern, std::uint64_t drawn) {
  if constexpr (requires { pattern.key_for(drawn); }) return pattern.key_for(drawn);
  return drawn;
}

enum class PatternKind : std::uint8_t { uniform, hot, zipf, hot_keys };

using AnyPattern = std::variant<UniformPattern, HotPattern, ZipfPattern, HotKeysPattern>;

inline AnyPattern make_pattern(PatternKind kind, int targets) {
  if (kind == PatternKind::hot) return HotPattern{targets};
  if (kind == PatternKind::zipf) return ZipfPattern{targets};
  if (kind == PatternKind::hot_keys) return HotKeysPattern{targets};
  return UniformPattern{targets};
}

}  // namespace bench
