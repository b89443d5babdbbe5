// The rate of the main job for each mix of values, from all alike to wholly random. It shows what
// narrowing gains, and that no mix loses by it. Each mix has a fresh conveyor, and is verified.
//
//   relay run -n 256 --emulate-nodes 16 relay-mixes
#include <fmt/format.h>

#include <CLI/CLI.hpp>
#include <algorithm>
#include <chrono>
#include <random>
#include <string>
#include <vector>

#include "command_line.hpp"
#include "common/clock.hpp"
#include "common/job_failed.hpp"
#include "relay/relay.hpp"
#include "workload/stream.hpp"
#include "workload/works.hpp"

namespace {

struct Item {
  std::uint64_t key;
  std::uint64_t value;
};

/// An item's value is its sender's constant, except for one item in so many, whose value is random.
struct Mix {
  std::string name;
  double exceptions = 0;
  bool differs_by_sender = false;
  /// The constant changes after so many items.
  std::uint64_t spell = UINT64_MAX;
  /// Keys are below 2^20, as the indices of an array would be.
  bool has_small_keys = false;
};

const std::vector<Mix> mixes{
    {.name = "random", .exceptions = 1},           {.name = "alike"},
    {.name = "1-in-1000", .exceptions = 0.001},    {.name = "1-in-100", .exceptions = 0.01},
    {.name = "1-in-30", .exceptions = 1.0 / 30},   {.name = "1-in-10", .exceptions = 0.1},
    {.name = "1-in-2", .exceptions = 0.5},         {.name = "by-sender", .differs_by_sender = true},
    {.name = "changes-20k", .spell = 20'000},      {.name = "changes-500k", .spell = 500'000},
    {.name = "small-keys", .has_small_keys = true}};

/// One process's items. It is small, so that a loop can keep a copy in registers.
class Source {
 public:
  Source(const Mix& mix, const relay::Job& job, std::uint64_t seed, std::uint64_t items)
      : keys_(seed, job.rank(), items),
        ranks_(job.size()),
        key_mask_(mix.has_small_keys ? (1 << 20) - 1 : UINT64_MAX),
        threshold_(static_cast<std::uint64_t>(mix.exceptions * (1 << 16))),
        constant_(mix.differs_by_sender ? job.rank() : 1),
        spell_(mix.spell),
        left_in_spell_(spell_) {}

  bool empty() const { return keys_.empty(); }
  relay::Rank target() const {
    return static_cast<relay::Rank>((keys_.front() >> 32) * ranks_ >> 32);
  }
  Item front() const {
    const std::uint64_t drawn = keys_.front();
    const std::uint64_t key = drawn * 0xd1342543de82ef95;
    // A mask and not a branch, so that every mix costs the same to make.
    const std::uint64_t mask = -static_cast<std::uint64_t>((drawn >> 16 & 0xffff) < threshold_);
    return {key & key_mask_, constant_ ^ (drawn * key & mask)};
  }
  void pop() {
    keys_.pop();
    if (--left_in_spell_ > 0) return;
    left_in_spell_ = spell_;
    ++constant_;
  }

 private:
  bench::KeyStream keys_;
  std::uint64_t ranks_, key_mask_, threshold_, constant_, spell_, left_in_spell_;
};

[[gnu::noinline]] Source push_items(relay::Conveyor<Item>& conveyor, Source source) {
  while (!source.empty() && conveyor.push(source.target(), source.front())) source.pop();
  return source;
}

[[gnu::noinline]] void pull_items(relay::Conveyor<Item>& conveyor, bench::TableWork& work) {
  while (const auto arrival = conveyor.pull()) work.apply(arrival->item.key, arrival->item.value);
}

/// Sums a word over the job, for rank 0. It is also a barrier.
std::uint64_t sum_of(relay::Conveyor<Item>& conveyor, std::uint64_t word) {
  std::uint64_t sum = 0;
  bool has_pushed = false;
  conveyor.begin();
  while (bench::still_working(conveyor, has_pushed)) {
    has_pushed = has_pushed || conveyor.push(0, {0, word + bench::scramble(conveyor.job().rank())});
    while (const auto arrival = conveyor.pull()) {
      sum += arrival->item.value - bench::scramble(arrival->from);
    }
  }
  return sum;
}

/// Returns whether the targets hold what was sent, as far as this process knows.
bool run(const relay::Job& job, const Mix& mix, std::uint64_t seed, std::uint64_t items) {
  relay::Conveyor<Item> conveyor{job};
  const Source source{mix, job, seed, items};
  bench::TableWork work;
  sum_of(conveyor, 0);

  const bench::Clock::time_point start = bench::Clock::now();
  conveyor.begin();
  for (Source left = source; bench::still_working(conveyor, left.empty());) {
    left = push_items(conveyor, left);
    pull_items(conveyor, work);
  }
  const std::chrono::duration<double> seconds = bench::Clock::now() - start;
  const std::uint64_t wire_bytes = sum_of(conveyor, conveyor.statistics().wire_bytes);

  std::uint64_t balance = work.checksum() * (2 * job.rank() + 1);
  for (Source left = source; !left.empty(); left.pop()) {
    const Item item = left.front();
    balance -=
        bench::weigh(bench::TableWork::position_of(item.key), item.value) * (2 * left.target() + 1);
  }
  const bool is_right = sum_of(conveyor, balance) == 0;
  if (job.rank() == 0) {
    const double all_items = static_cast<double>(items) * job.size();
    fmt::print("{:<13} {:6.0f} million items/s  {:5.2f} wire bytes an item  {}\n", mix.name,
               all_items / seconds.count() / 1e6, static_cast<double>(wire_bytes) / all_items,
               is_right ? "verified" : "WRONG");
  }
  return is_right;
}

}  // namespace

int main(int argc, char** argv) {
  std::vector<std::string> names;
  for (const Mix& mix : mixes) names.push_back(mix.name);
  std::uint64_t items = 3'000'000;
  CLI::App app{"Shows the rate of the main job for each mix of values."};
  app.add_option("--items", items, "Updates that each process pushes")->capture_default_str();
  app.add_option("--mixes", names, "Which to run. Default: all")->check(CLI::IsMember(names));
  try {
    relay::cli::parse(app, argc, argv);
  } catch (const CLI::ParseError& error) {
    return app.exit(error);
  }

  try {
    const relay::Job job = relay::Job::join();
    bool is_right = true;
    for (const std::string& name : names) {
      is_right &=
          run(job, *std::ranges::find(mixes, name, &Mix::name), std::random_device{}(), items);
    }
    return is_right ? 0 : 1;
  } catch (const std::exception& error) {
    fmt::print(stderr, "{}\n", error.what());
    return 1;
  }
}
