// relay-phase's job without Relay: rounds of MPI_Alltoallv into abseil's flat hash map. It has no
// commit, and does not outlive a loss.
#include <absl/container/flat_hash_map.h>

#include <cstdlib>
#include <iostream>
#include <numeric>
#include <span>
#include <vector>

#include "phase/memory.hpp"
#include "phase/report.hpp"
#include "phase/works.hpp"
#include "yardsticks/mpi/world.hpp"

namespace bench::phase {
namespace {

/// A count's argument is always 1, so only its key travels.
template <typename Work>
struct Update {
  static Update of(std::uint64_t key, std::uint64_t index) {
    return {key, Work::argument_of(index)};
  }
  std::uint64_t key;
  std::uint64_t argument;
};

template <>
struct Update<CountWork> {
  static Update of(std::uint64_t key, std::uint64_t /*index*/) { return {key}; }
  std::uint64_t key;
  static constexpr std::uint64_t argument = 1;
};

template <typename Work>
class DistributedMap {
 public:
  explicit DistributedMap(int ranks) : ranks_(ranks) {}

  int owner_of(std::uint64_t key) const {
    return static_cast<int>((key * golden_ratio >> 32) * ranks_ >> 32);
  }

  void add(const Update<Work>& update) {
    made_.push_back(update);
    sent_.words[owner_of(update.key)] += words_per_update;
  }

  /// Every process calls it. It applies all that any has added since the last call.
  void exchange() {
    sort_by_owner();
    MPI_Alltoall(sent_.words.data(), 1, MPI_INT, received_.words.data(), 1, MPI_INT,
                 MPI_COMM_WORLD);
    received_.lay_out();
    MPI_Alltoallv(sent_.updates.data(), sent_.words.data(), sent_.starts.data(), MPI_UINT64_T,
                  received_.updates.data(), received_.words.data(), received_.starts.data(),
                  MPI_UINT64_T, MPI_COMM_WORLD);
    apply(received_.updates);
    made_.clear();
    std::ranges::fill(sent_.words, 0);
  }

  const auto& table() const { return table_; }

 private:
  static constexpr int words_per_update = sizeof(Update<Work>) / sizeof(std::uint64_t);

  /// Updates in the order of the ranks that they go to, or come from.
  struct ByRank {
    explicit ByRank(std::size_t ranks) : words(ranks), starts(ranks) {}

    void lay_out() {
      std::exclusive_scan(words.begin(), words.end(), starts.begin(), 0);
      updates.resize((starts.back() + words.back()) / words_per_update);
    }

    std::vector<int> words;
    std::vector<int> starts;
    std::vector<Update<Work>> updates;
  };

  void sort_by_owner() {
    sent_.lay_out();
    std::vector<Update<Work>*> next;
    for (const int start : sent_.starts) {
      next.push_back(sent_.updates.data() + start / words_per_update);
    }
    for (const Update<Work>& update : made_) *next[owner_of(update.key)]++ = update;
  }

  void apply(std::span<const Update<Work>> updates) {
    constexpr std::size_t lookahead = 16;
    for (std::size_t index = 0; index < updates.size(); ++index) {
      if (index + lookahead < updates.size()) table_.prefetch(updates[index + lookahead].key);
      typename Work::Operation{}(table_[updates[index].key], updates[index].argument);
    }
  }

  std::uint64_t ranks_;
  std::vector<Update<Work>> made_;
  ByRank sent_{ranks_};
  ByRank received_{ranks_};
  absl::flat_hash_map<std::uint64_t, typename Work::Value> table_;
};

/// Rank 0 gets every process's, end to end. Each must give as many.
template <typename Item>
std::vector<Item> gather(const World& world, const std::vector<Item>& own) {
  std::vector<Item> all(world.rank() == 0 ? own.size() * world.size() : 0);
  const auto bytes = static_cast<int>(own.size() * sizeof(Item));
  MPI_Gather(own.data(), bytes, MPI_BYTE, all.data(), bytes, MPI_BYTE, 0, MPI_COMM_WORLD);
  return all;
}

bool report(const World& world, const Settings& settings, const Outcome& outcome,
            const std::vector<Step>& own_steps) {
  const auto outcomes = gather<Outcome>(world, {outcome});
  const auto first_ranks = gather<int>(world, {world.first_rank_on_host()});
  const auto steps = gather(world, own_steps);
  if (world.rank() != 0) return true;
  std::vector<ProcessRecord> records;
  for (int rank = 0; rank < world.size(); ++rank) {
    const auto its_steps = std::span{steps}.subspan(rank * own_steps.size(), own_steps.size());
    records.push_back({.node = first_ranks[rank],
                       .outcome = outcomes[rank],
                       .steps = {its_steps.begin(), its_steps.end()}});
  }
  return print_report(settings, world.size(), records, {{"keep", "none"}});
}

template <typename Work>
bool run(const World& world, const Settings& settings, std::uint64_t round_updates) {
  const WarmMemory memory{settings.warm_megabytes};
  DistributedMap<Work> map{world.size()};
  Timeline timeline;
  // MPI connects two processes when they first exchange something.
  std::vector<char> greetings(2 * world.size());
  MPI_Alltoall(greetings.data(), 1, MPI_CHAR, &greetings[world.size()], 1, MPI_CHAR,
               MPI_COMM_WORLD);
  world.barrier();
  timeline.start_clock_at(0);
  timeline.end_step({.kind = StepKind::barrier});

  for (std::uint64_t phase = 0; phase < settings.phases; ++phase) {
    const Keys keys = settings.keys_of(phase, world.size());
    const std::uint64_t rounds = keys.updates / world.size() / round_updates + 1;
    for (std::uint64_t round = 0; round < rounds; ++round) {
      keys.for_each(
          world.rank() * rounds + round, world.size() * rounds,
          [&](std::uint64_t key, std::uint64_t index) { map.add(Update<Work>::of(key, index)); });
      map.exchange();
    }
    timeline.end_step({.phase = phase, .kind = StepKind::push});
    world.barrier();
    timeline.end_step({.phase = phase, .kind = StepKind::finish});
  }

  Outcome outcome{.keys = map.table().size(), .peak_bytes = memory.peak_bytes()};
  for (const auto& [key, value] : map.table()) {
    Work::observe(outcome.observed, key, value);
    outcome.observed.misplaced += map.owner_of(key) == world.rank() ? 0 : 1;
  }
  timeline.end_step({.phase = settings.phases, .kind = StepKind::walk});
  for (std::uint64_t phase = 0; phase < settings.phases; ++phase) {
    settings.keys_of(phase, world.size())
        .for_each(world.rank(), world.size(), [&](std::uint64_t key, std::uint64_t index) {
          Work::expect(outcome.expected, key, index);
        });
  }
  return report(world, settings, outcome, timeline.steps());
}

}  // namespace
}  // namespace bench::phase

int main(int argc, char** argv) try {
  using namespace bench::phase;
  CLI::App app{"Times relay-phase's job on MPI_Alltoallv and a flat hash map, and verifies it."};
  Settings settings;
  std::uint64_t round_updates = 250'000;
  app.add_option("--round-updates", round_updates, "That each process sends in one exchange")
      ->check(CLI::Range(1, 10'000'000))
      ->capture_default_str();
  parse_or_exit(app, settings, {"count", "struct", "append"}, argc, argv);
  const bench::World world;
  const auto run_work = settings.work == "count"    ? run<CountWork>
                        : settings.work == "struct" ? run<StructWork>
                                                    : run<AppendWork>;
  return run_work(world, settings, round_updates) ? EXIT_SUCCESS : EXIT_FAILURE;
} catch (const std::exception& error) {
  std::cerr << "yardstick-phase: " << error.what() << "\n";
  return EXIT_FAILURE;
}
