// Connected components: each vertex ends up with the lowest that it is connected to. After a loss,
// the survivors start again.
//
//   relay run -n 8 --emulate-nodes 2 graph-components 1000000
#include <relay/relay.hpp>

#include "inputs.hpp"

relay::Status label(const relay::Job& job, std::uint64_t vertices) {
  const Stopwatch stopwatch;
  relay::Updates updates{job};
  relay::DisjointSets components{updates, vertices};

  for (std::uint64_t number = job.rank(); number < 2 * vertices; number += job.size()) {
    const auto [from, to] = random_edge(number, vertices);
    components.join(from, to);
  }
  if (job.rank() == 0) std::cout << "edges read" << std::endl;
  if (components.finish() == relay::Status::failed) return relay::Status::failed;

  std::uint64_t sum = 0;
  components.local().for_each([&](Vertex vertex, Vertex lowest) { sum += mix(vertex, lowest); });
  const auto checksum = relay::Collectives{job}.all_reduce(sum);
  if (checksum && job.rank() == 0) report(*checksum, stopwatch);
  return checksum ? relay::Status::done : relay::Status::failed;
}

int main(int argc, char** argv) {
  const std::uint64_t size = size_of_input(argc, argv);
  return relay::Job::join().run_with_recovery([&](auto& job) { return label(job, size); }) ? 1 : 0;
}
