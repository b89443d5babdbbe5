// The containers against hand-written conveyor loops.
#include <stdexcept>

#include "updates_cost/by_hand.hpp"
#include "updates_cost/parts.hpp"
#include "workload/stream.hpp"

namespace bench {

void compare_loops(Comparison& comparison, std::uint64_t items, std::uint64_t seed) {
  const relay::Job& job = comparison.job();
  Words indices;
  for (KeyStream keys{seed, job.rank(), items}; !keys.empty(); keys.pop()) {
    indices.push_back(keys.front() % (entries_a_process * job.size()));
  }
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

}  // namespace bench
