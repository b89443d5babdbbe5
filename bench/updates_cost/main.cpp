// Times the updates layer, and checks the results.
//
//   relay run -n 32 --emulate-nodes 8 relay-updates-cost --items 4000000 --part combining
#include <fmt/format.h>

#include <CLI/CLI.hpp>
#include <cstdlib>
#include <map>
#include <random>
#include <string>

#include "command_line.hpp"
#include "updates_cost/parts.hpp"

int main(int argc, char** argv) {
  const std::map<std::string, decltype(&bench::compare_loops)> parts{
      {"loops", bench::compare_loops},
      {"combining", bench::compare_combining},
      {"commits", bench::measure_commits},
      {"sizes", bench::measure_sizes}};

  CLI::App app{"Times the updates layer on fresh keys. Prints medians of runs in turn."};
  std::string part = "loops";
  std::uint64_t items = 4'000'000;
  int runs = 5;
  app.add_option("--part", part,
                 "loops: hand-written loops, then Array and Gather.\n"
                 "combining: containers without it, then with it.\n"
                 "commits: sending --items once, then committing or restoring as many bytes.\n"
                 "sizes: a ByteMailbox, with 16 bytes for each of --items")
      ->check(CLI::IsMember(parts))
      ->capture_default_str();
  app.add_option("--items", items, "For each process and run")
      ->check(CLI::PositiveNumber)
      ->capture_default_str();
  app.add_option("--runs", runs, "Of each way")->check(CLI::PositiveNumber)->capture_default_str();
  try {
    relay::cli::parse(app, argc, argv);
  } catch (const CLI::ParseError& error) {
    return app.exit(error);
  }
  try {
    const relay::Job job = relay::Job::join();
    bench::Comparison comparison{job, runs};
    parts.at(part)(comparison, items, /*seed=*/std::random_device{}());
  } catch (const std::exception& error) {
    fmt::print(stderr, "relay-updates-cost: {}\n", error.what());
    return EXIT_FAILURE;
  }
}
