// A random program of containers, combiners and handlers that feed each other, and what it must
// compute. Nothing here uses Relay.
//
// An update is a key and an amount. A stage that passes updates on multiplies the amount and lowers
// the key's level, so every chain ends, and merging updates of one key changes no total.
#pragma once

#include <cstddef>
#include <cstdint>
#include <functional>
#include <optional>
#include <unordered_map>
#include <vector>

namespace cluster::random_program {

using Word = std::uint64_t;

inline constexpr Word keys_per_level = 1 << 13;
inline constexpr Word level_count = 5;
inline constexpr Word key_count = level_count * keys_per_level;

/// Those before `mailbox` only keep totals. The others pass updates on.
enum class Kind { array, combining_array, map, combining_map, lists, mailbox, bytes, combiner };

struct Edge {
  std::size_t target = 0;
  Word factor = 1;
  /// Neighbouring keys fall together, as in a tree, or are scattered.
  bool converges = false;
};

struct Stage {
  Kind kind = Kind::array;
  /// Edges lead to no higher tier, so a handler reaches no later container through a combiner.
  std::size_t tier = 0;
  std::vector<Edge> edges;
  bool has_tiny_buffers = false;
};

/// The one place at which the program's own code throws.
struct Mishap {
  int phase = 0;
  int rank = 0;
  /// Of handlers, operations and send functions, counted from the start of the phase.
  Word call = 0;
};

struct Update {
  std::size_t stage = 0;
  Word key = 0;
  Word amount = 0;
};

using Feed = std::function<void(const Update&)>;
/// By stage and key: the sum of the amounts that have come there.
using Totals = std::vector<std::unordered_map<Word, Word>>;

class Program {
 public:
  static constexpr int phase_count = 3;

  Program(Word seed, int ranks);

  /// In the order in which they are made. The first is an array.
  const std::vector<Stage>& stages() const { return stages_; }
  const std::optional<Mishap>& mishap() const { return mishap_; }
  /// If so, a phase may fail with `overflow`.
  bool has_little_overflow_memory() const { return has_little_overflow_memory_; }

  /// The updates that one process makes itself in a phase.
  void make_updates(int phase, int rank, const Feed& feed) const;
  /// Those that follow from one that has come to its stage.
  void pass_on(const Update& update, const Feed& feed) const;
  /// The serial model: adds one phase of all processes to the totals.
  void add_phase(int phase, Totals& totals) const;

 private:
  Word seed_;
  int ranks_;
  std::vector<Stage> stages_;
  std::optional<Mishap> mishap_;
  bool has_little_overflow_memory_ = false;
};

}  // namespace cluster::random_program
