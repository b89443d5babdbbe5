// How a jammed target's intake is shared among its senders. Every process pushes to rank 0 for as
// long as it is let, and rank 0, which takes its time over each item, counts whose they are.
//
//   relay run -n 32 relay-fairness
#include <fmt/format.h>

#include <CLI/CLI.hpp>
#include <algorithm>
#include <chrono>
#include <numeric>
#include <vector>

#include "command_line.hpp"
#include "relay/relay.hpp"
#include "workload/stream.hpp"

namespace {

using Clock = std::chrono::steady_clock;
using Item = bench::Update<16>;

struct Intake {
  /// By sender, while all were still pushing.
  std::vector<std::uint64_t> counts;
  std::uint64_t digest = 0;
};

/// The first fifth of the time is not counted: it fills the buffers, whoever gets there first.
Intake jam(relay::Conveyor<Item>& conveyor, Clock::duration length, int work) {
  const Clock::time_point start = Clock::now();
  Intake intake{.counts = std::vector<std::uint64_t>(conveyor.job().size())};
  bench::KeyStream keys{1, conveyor.job().rank(), std::uint64_t{1} << 40};
  bool is_over = false;
  conveyor.begin();
  while (conveyor.advance(is_over) == relay::Status::working) {
    const Clock::duration elapsed = Clock::now() - start;
    is_over = elapsed >= length;
    while (!is_over && conveyor.push(0, Item::from_key(keys.front()))) keys.pop();
    while (const auto arrival = conveyor.pull()) {
      if (!is_over && elapsed >= length / 5) ++intake.counts[arrival->from];
      for (int round = 0; round < work; ++round) {
        intake.digest = bench::scramble(intake.digest + arrival->item.key());
      }
    }
  }
  return intake;
}

void print_shares(std::vector<std::uint64_t> counts, const relay::Statistics& statistics) {
  std::ranges::sort(counts);
  const double mean =
      std::reduce(counts.begin(), counts.end(), 0.0) / static_cast<double>(counts.size());
  const auto share = [&](std::uint64_t count) { return static_cast<double>(count) / mean; };
  fmt::print("{} senders, {} hops. Share of the mean: least {:.2f}, median {:.2f}, most {:.2f}\n",
             counts.size(), statistics.hops, share(counts.front()),
             share(counts[counts.size() / 2]), share(counts.back()));
}

}  // namespace

int main(int argc, char** argv) {
  CLI::App app{"Shows how a jammed target's intake is shared among its senders."};
  double seconds = 3;
  int work = 5;
  app.add_option("--seconds", seconds, "How long all push")->capture_default_str();
  app.add_option("--work", work, "Rounds of hashing for each item")->capture_default_str();
  try {
    relay::cli::parse(app, argc, argv);
  } catch (const CLI::ParseError& error) {
    return app.exit(error);
  }

  const relay::Job job = relay::Job::join();
  relay::Conveyor<Item> conveyor{job};
  const auto length =
      std::chrono::duration_cast<Clock::duration>(std::chrono::duration<double>{seconds});
  const Intake intake = jam(conveyor, length, work);
  if (const auto failure = conveyor.failure()) {
    fmt::print(stderr, "{}\n", failure->message);
    return 1;
  }
  // The digest is used, so that the work is not optimised away.
  if (job.rank() == 0 && intake.digest != 1) print_shares(intake.counts, conveyor.statistics());
}
