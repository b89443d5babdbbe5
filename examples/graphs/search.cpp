// Breadth-first search from vertex 0, with a phase for each level. After a loss, the survivors
// start again. To go on from a level that they had committed, see docs/state.md.
//
//   relay run -n 8 --emulate-nodes 2 graph-search 1000000
#include <relay/relay.hpp>

#include "inputs.hpp"

relay::Status search(const relay::Job& job, std::uint64_t vertices) {
  const Stopwatch stopwatch;
  std::vector<Vertex> frontier;
  const auto reach = [&](Vertex vertex, int& distance, int level) {
    if (distance >= 0) return;
    distance = level;
    frontier.push_back(vertex);
  };
  relay::Collectives all{job};
  relay::Updates updates{job};
  relay::Lists<Vertex> neighbours{updates, vertices};
  relay::Array<int, decltype(reach)> distances{updates, vertices, relay::Initial{-1}, {}, reach};

  for (std::uint64_t number = job.rank(); number < 8 * vertices; number += job.size()) {
    const auto [from, to] = random_edge(number, vertices);
    neighbours.append(from, to);
    neighbours.append(to, from);
  }
  if (job.rank() == 0) distances.update(0, 0);
  for (int level = 1; updates.finish() == relay::Status::done; ++level) {
    const std::size_t reached = all.all_reduce(frontier.size()).value_or(0);
    if (reached == 0) break;
    if (job.rank() == 0) std::cout << "reached " << reached << std::endl;
    for (const Vertex vertex : std::exchange(frontier, {})) {
      for (const Vertex next : *neighbours.local().find(vertex)) distances.update(next, level);
    }
  }

  std::uint64_t sum = 0;
  distances.local().for_each([&](Vertex vertex, int distance) { sum += mix(vertex, distance); });
  const auto checksum = all.all_reduce(sum);
  if (checksum && job.rank() == 0) report(*checksum, stopwatch);
  return checksum ? relay::Status::done : relay::Status::failed;
}

int main(int argc, char** argv) {
  const std::uint64_t size = size_of_input(argc, argv);
  return relay::Job::join().run_with_recovery([&](auto& job) { return search(job, size); }) ? 1 : 0;
}
