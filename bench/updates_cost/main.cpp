// Times a histogram and a gather twice, through the containers and as hand-written conveyor loops,
// and checks that both give the same result.
//
//   relay run -n 32 --emulate-nodes 8 relay-updates-cost --items 4000000
#include <fmt/format.h>

#include <CLI/CLI.hpp>
#include <algorithm>
#include <cstdlib>
#include <stdexcept>
#include <vector>

#include "relay/relay.hpp"
#include "relay_bench/clock.hpp"
#include "updates_cost/by_hand.hpp"
#include "workload/stream.hpp"

namespace bench {
namespace {

constexpr std::uint64_t entries_a_process = 65536;

Words make_indices(const relay::Job& job, std::uint64_t count) {
  Words indices;
  for (KeyStream keys{/*seed=*/1, job.rank(), count}; !keys.empty(); keys.pop()) {
    indices.push_back(keys.front() % (entries_a_process * job.size()));
  }
  return indices;
}

void finish(relay::Updates& updates) {
  if (updates.finish() == relay::Status::failed) throw JobFailed(updates.failure().value());
}

double median(std::vector<double> numbers) {
  std::ranges::sort(numbers);
  return numbers[numbers.size() / 2];
}

class Comparison {
 public:
  Comparison(const relay::Job& job, int runs) : runs_(runs), barrier_(job) {}

  /// Runs the two in turn. Both end with a `done`, so rank 0's clock speaks for the job.
  void print(const char* name, auto by_hand, auto by_containers) {
    std::vector<double> hand_s;
    std::vector<double> containers_s;
    std::vector<double> ratios;
    for (int run = 0; run < runs_; ++run) {
      hand_s.push_back(seconds_of(by_hand));
      containers_s.push_back(seconds_of(by_containers));
      ratios.push_back(containers_s.back() / hand_s.back());
    }
    if (barrier_.job().rank() != 0) return;
    fmt::print("{}: {:.3f} s by hand, {:.3f} s by containers; ratio {:.2f} ({:.2f} to {:.2f})\n",
               name, median(hand_s), median(containers_s), median(ratios), std::ranges::min(ratios),
               std::ranges::max(ratios));
  }

 private:
  double seconds_of(auto& phase) {
    barrier_.begin();
    while (still_working(barrier_, true)) {
    }
    const Clock::time_point start = Clock::now();
    phase();
    return Seconds{Clock::now() - start}.count();
  }

  int runs_;
  relay::Conveyor<char> barrier_;
};

void compare(const relay::Job& job, std::uint64_t items, int runs) {
  const Words indices = make_indices(job, items);
  Comparison comparison{job, runs};
  ByHand by_hand{job, entries_a_process};
  relay::Updates updates{job};
  relay::Array<std::uint64_t> counts{updates, entries_a_process * job.size()};

  const auto histogram = [&] {
    for (const std::uint64_t index : indices) counts.add(index, 1);
    finish(updates);
  };
  comparison.print(
      "histogram", [&] { by_hand.histogram(indices); }, histogram);

  relay::Gather gather{updates, counts};
  Words expected;
  Words answers;
  const auto ask_all = [&] {
    gather.ask(indices);
    finish(updates);
    answers = gather.take_answers();
  };
  comparison.print(
      "gather", [&] { expected = by_hand.gather(indices); }, ask_all);
  if (answers != expected) throw std::runtime_error("the two ways gave different results");
}

}  // namespace
}  // namespace bench

int main(int argc, char** argv) {
  CLI::App app{
      "Compares Array and Gather with hand-written loops. Prints medians of runs in turn."};
  std::uint64_t items = 4'000'000;
  int runs = 5;
  app.add_option("--items", items, "For each process and run")->capture_default_str();
  app.add_option("--runs", runs, "Of each way")->check(CLI::PositiveNumber)->capture_default_str();
  CLI11_PARSE(app, argc, argv);
  try {
    bench::compare(relay::Job::join(), items, runs);
  } catch (const std::exception& error) {
    fmt::print(stderr, "relay-updates-cost: {}\n", error.what());
    return EXIT_FAILURE;
  }
}
