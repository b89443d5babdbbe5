// Times and verifies one method of moving updates, the way relay-bench does Relay.
//
// A method is a class template over the item, made from the world and its own options. Its
// run_epoch(keys, pattern, work) sends this process's updates to their owners, applies those that
// come here, and returns their tally.
#pragma once

#include <chrono>
#include <cstdint>
#include <cstdlib>
#include <random>
#include <utility>
#include <variant>

#include "workload/tally.hpp"
#include "workload/workload.hpp"
#include "yardsticks/mpi/world.hpp"
#include "yardsticks/program.hpp"

namespace bench {

inline std::uint64_t now_ns() {
  return std::chrono::nanoseconds{std::chrono::steady_clock::now().time_since_epoch()}.count();
}

/// Whether every process got what its senders' replays say that it should have.
template <typename Item, typename Work>
bool verify(const World& world, KeyStream keys, const auto& pattern, const Tally& got) {
  Expectations expectations{world.rank(), world.size(), /*check_order=*/false};
  expectations.replay<Item, Work>(keys, pattern);
  const auto mismatch = find_mismatch(got, world.scatter_and_add(std::move(expectations).finish()));
  if (mismatch) fmt::print(stderr, "rank {} {}\n", world.rank(), *mismatch);
  const bool all_match = world.sum(mismatch ? 1 : 0) == 0;
  return world.sum(got.count) == keys.size() * world.size() && all_match;
}

template <typename Item, typename Work>
Measurement measure(const World& world, const Workload& workload, auto& method,
                    const auto& pattern) {
  const std::uint64_t seed = world.from_rank_zero(workload.seed.value_or(std::random_device{}()));

  // MPI connects a pair at its first message, and Relay connects before its clock starts.
  constexpr std::uint64_t warm_up_items_per_pair = 64;
  Work discarded;
  method.run_epoch(KeyStream{~seed, world.rank(), warm_up_items_per_pair * world.size()}, pattern,
                   discarded);

  const KeyStream all_keys{seed, world.rank(), workload.items * workload.epochs};
  KeyStream keys = all_keys;
  Work work;
  Tally got;
  world.barrier();
  const std::uint64_t start_ns = now_ns();
  for (std::uint64_t epoch = 0; epoch < workload.epochs; ++epoch) {
    got += method.run_epoch(keys.take(workload.items), pattern, work);
  }
  const std::uint64_t span_ns = world.longest_span(start_ns, now_ns());

  got.checksum = work.checksum();
  return {.verified = verify<Item, Work>(world, all_keys, pattern, got),
          .seconds = static_cast<double>(span_ns) / 1e9,
          .updates = world.sum(got.count),
          .max_intake = world.max(got.count),
          .seed = seed,
          .processes = world.size(),
          .nodes = world.host_count()};
}

/// Runs the job on one of a variant's patterns, prints its figures and returns the exit status.
template <template <typename> typename Method>
int run_yardstick(const World& world, const YardstickSettings& settings, const auto& any_pattern,
                  const auto&... method_options) {
  const Measurement measurement =
      visit_item_and_work(settings, [&]<typename Item, typename Work>() {
        Method<Item> method{world, method_options...};
        return std::visit(
            [&](const auto& pattern) {
              return measure<Item, Work>(world, settings, method, pattern);
            },
            any_pattern);
      });
  if (world.rank() == 0) print_measurement(settings, measurement);
  return measurement.verified ? EXIT_SUCCESS : EXIT_FAILURE;
}

}  // namespace bench
