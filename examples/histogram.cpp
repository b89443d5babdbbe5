// A histogram whose bins are spread over the processes of a job: the README's loop, whole.
//
//   relay run -n 8 --emulate-nodes 2 histogram
#include <cstdint>
#include <cstdlib>
#include <iostream>
#include <relay/relay.hpp>
#include <vector>

namespace {

struct Update {
  std::uint64_t bin;
  std::uint64_t weight;
};

constexpr std::uint64_t bins_a_process = 1000;
constexpr std::uint64_t rounds = 100;

relay::Rank owner(const Update& update) {
  return static_cast<relay::Rank>(update.bin / bins_a_process);
}

/// Visits every bin of the job equally often, so that each owner can check its counts.
std::vector<Update> make_updates(const relay::Job& job) {
  constexpr std::uint64_t prime_stride = 1'000'003;
  const std::uint64_t bins = bins_a_process * job.size();
  std::vector<Update> updates;
  for (std::uint64_t index = 0; index < rounds * bins; ++index) {
    updates.push_back({.bin = index * prime_stride % bins, .weight = 1});
  }
  return updates;
}

}  // namespace

int main() {
  auto job = relay::Job::join();
  const std::vector<Update> updates = make_updates(job);
  std::vector<std::uint64_t> counts(bins_a_process);

  relay::Conveyor<Update> conveyor{job};
  conveyor.begin();
  std::size_t next = 0;
  while (conveyor.advance(/*no_more_pushes=*/next == updates.size()) == relay::Status::working) {
    while (next < updates.size() && conveyor.push(owner(updates[next]), updates[next])) ++next;
    while (auto arrival = conveyor.pull()) {
      counts[arrival->item.bin % bins_a_process] += arrival->item.weight;
    }
  }
  if (auto failure = conveyor.failure()) {
    std::cerr << failure->message << '\n';
    return EXIT_FAILURE;
  }

  const bool is_right = counts == std::vector(bins_a_process, rounds * job.size());
  std::cout << "rank " << job.rank() << ": " << (is_right ? "all" : "NOT all") << " of my "
            << bins_a_process << " bins hold " << rounds * job.size() << '\n';
  return is_right ? EXIT_SUCCESS : EXIT_FAILURE;
}
