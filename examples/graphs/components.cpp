// Connected components: each vertex ends up with the lowest that it is connected to. One phase
// joins trees as the edges come, and a few more flatten them. After a loss, the survivors start
// again.
//
//   relay run -n 8 --emulate-nodes 2 graph-components 1000000
#include <relay/relay.hpp>

#include "inputs.hpp"

relay::Status label(const relay::Job& job, std::uint64_t vertices) {
  const Stopwatch stopwatch;
  relay::Collectives all{job};
  relay::Updates updates{job};
  relay::Array<Vertex> parents{updates, vertices};
  relay::Gather gather{updates, parents};
  // An edge leads downwards. Its upper end takes the lower of two parents, and has those joined.
  relay::Mailbox<Edge> joins(updates, [&](Edge edge, relay::Rank /*from*/) {
    Vertex& parent = *parents.local().find(edge.from);
    const Edge next = downwards({parent, edge.to});
    parent = next.to;
    if (next.from != edge.from && next.from != next.to) joins.send(parents.owner(next.from), next);
  });

  parents.local().fill([](Vertex vertex) { return vertex; });
  for (std::uint64_t number = job.rank(); number < 2 * vertices; number += job.size()) {
    const Edge edge = downwards(random_edge(number, vertices));
    joins.send(parents.owner(edge.from), edge);
  }
  if (updates.finish() == relay::Status::failed) return relay::Status::failed;
  for (int changes = 1; changes > 0;) {
    if (job.rank() == 0) std::cout << "flattening" << std::endl;
    gather.ask(parents.local().values());
    if (updates.finish() == relay::Status::failed) return relay::Status::failed;
    const std::vector<Vertex> grandparents = gather.take_answers();
    const bool is_flat = std::ranges::equal(grandparents, parents.local().values());
    changes = all.all_reduce(is_flat ? 0 : 1).value_or(0);
    std::ranges::copy(grandparents, parents.local().values().begin());
  }

  std::uint64_t sum = 0;
  parents.local().for_each([&](Vertex vertex, Vertex lowest) { sum += mix(vertex, lowest); });
  const auto checksum = all.all_reduce(sum);
  if (checksum && job.rank() == 0) report(*checksum, stopwatch);
  return checksum ? relay::Status::done : relay::Status::failed;
}

int main(int argc, char** argv) {
  const std::uint64_t size = size_of_input(argc, argv);
  return relay::Job::join().run_with_recovery([&](auto& job) { return label(job, size); }) ? 1 : 0;
}
