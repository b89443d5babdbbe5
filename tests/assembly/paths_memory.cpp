// Prints the most that Paths has added to a process's memory, in bytes for each of its nodes.
//
//   paths-memory NODES PATH_LENGTH STRETCH_LENGTH
//
// Each process has that many nodes. A path changes its process after each stretch.
#include <sys/resource.h>

#include <cstdint>
#include <iostream>
#include <relay/paths.hpp>
#include <relay/relay.hpp>
#include <string>

namespace {

std::uint64_t peak_bytes() {
  rusage usage{};
  ::getrusage(RUSAGE_SELF, &usage);
  return 1024 * static_cast<std::uint64_t>(usage.ru_maxrss);
}

bool contracts_all(const relay::Job& job, relay::Collectives& all, std::uint64_t nodes,
                   std::uint64_t length, std::uint64_t stretch) {
  relay::Paths paths;
  for (std::uint64_t node = 0; node < nodes; ++node) {
    if (static_cast<int>(node / stretch % job.size()) != job.rank()) continue;
    std::optional<relay::PathStep> behind;
    if (node % length > 0) behind = {node - 1, true};
    paths.add(node, behind, relay::PathStep{node + 1, false});
  }
  std::uint64_t steps = 0;
  const auto count = [&](const relay::Path& path) { steps += path.steps.size(); };
  return paths.contract(job, count) == relay::Status::done && all.all_reduce(steps) == nodes;
}

}  // namespace

int main(int /*argc*/, char** argv) {
  const std::uint64_t own = std::stoull(argv[1]);
  const relay::Job job = relay::Job::join();
  relay::Collectives all{job};
  // The conveyors' own memory does not depend on the nodes.
  if (!contracts_all(job, all, 20000, 100, 1)) return 1;
  const std::uint64_t before = peak_bytes();
  if (!contracts_all(job, all, own * job.size(), std::stoull(argv[2]), std::stoull(argv[3])))
    return 1;
  const auto most = all.all_reduce((peak_bytes() - before) / own, relay::Max{});
  if (most && job.rank() == 0) std::cout << *most << '\n';
  return most ? 0 : 1;
}
