// Removes the tips of a de Bruijn graph: the short dead ends that errors near the ends of reads
// leave. A walk from each dead end looks for the fork that it hangs from, and a second walk erases
// it from there. That may bare new tips. After a loss, the survivors start again.
//
//   relay run -n 8 --emulate-nodes 2 graph-tips 1000000
#include <relay/relay.hpp>

#include "de_bruijn.hpp"

struct Erasure : Step {};

relay::Status clean(const relay::Job& job, std::uint64_t bases) {
  const Stopwatch stopwatch;
  relay::Collectives all{job};
  relay::Updates updates{job};
  const auto add = [](Edges& edges, Edges more) { edges |= more; };
  relay::HashMap<Kmer, Edges, decltype(add)> graph{updates};
  std::vector<Step> forks;
  relay::Mailbox<Step> probes(updates, [&](Step step, relay::Rank /*from*/) {
    const Edges edges = *graph.local().find(step.kmer);
    if (degree(edges, opposite(step.heading)) > 1) return forks.push_back(step);
    if (degree(edges, step.heading) != 1 || step.length == longest_tip) return;
    const Step next = step.along(edges);
    probes.send(graph.owner(next.kmer), next);
  });
  relay::Mailbox<Erasure> erasures(updates, [&](Step step, relay::Rank /*from*/) {
    const Edges edges = *graph.local().find(step.kmer);
    graph.local().erase(step.kmer);
    if (degree(edges, step.heading) == 0) return;
    const Step next = step.along(edges);
    erasures.send(graph.owner(next.kmer), {next});
  });

  for (std::uint64_t read = job.rank(); read < bases / bases_between_reads; read += job.size()) {
    for_each_kmer(read, [&](Kmer kmer, Edges edges) { graph.update(kmer, edges); });
  }
  while (updates.finish() == relay::Status::done) {
    graph.local().for_each([&](Kmer kmer, Edges edges) {
      const auto step = step_from_dead_end(kmer, edges);
      if (step) probes.send(graph.owner(step->kmer), *step);
    });
    if (updates.finish() == relay::Status::failed) break;
    const std::size_t tips = all.all_reduce(forks.size()).value_or(0);
    if (tips == 0) break;
    if (job.rank() == 0) std::cout << "tips " << tips << std::endl;
    for (const Step& step : std::exchange(forks, {})) {
      *graph.local().find(step.kmer) ^= step.way_back;
      erasures.send(graph.owner(step.back().kmer), {step.back()});
    }
  }

  std::uint64_t sum = 0;
  graph.local().for_each([&](Kmer kmer, Edges edges) { sum += mix(kmer, edges); });
  const auto checksum = all.all_reduce(sum);
  if (checksum && job.rank() == 0) report(*checksum, stopwatch);
  return checksum ? relay::Status::done : relay::Status::failed;
}

int main(int argc, char** argv) {
  const std::uint64_t size = size_of_input(argc, argv);
  return relay::Job::join().run_with_recovery([&](auto& job) { return clean(job, size); }) ? 1 : 0;
}
