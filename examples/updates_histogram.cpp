// A histogram as one-sided updates. histogram.cpp writes the conveyor's loop by hand.
//
//   relay run -n 8 --emulate-nodes 2 updates-histogram
#include <cstdint>
#include <iostream>
#include <random>
#include <relay/relay.hpp>

int main() {
  auto job = relay::Job::join();
  relay::Updates updates{job};
  relay::Array<std::uint64_t> counts{updates, /*size=*/21};

  std::mt19937 random(job.rank());
  std::binomial_distribution heads_in_20_tosses{20};
  for (int sample = 0; sample < 100'000; ++sample) counts.add(heads_in_20_tosses(random), 1);
  if (updates.finish() == relay::Status::failed) {
    std::cerr << updates.failure()->message << '\n';
    return 1;
  }
  counts.local().for_each([](std::uint64_t heads, std::uint64_t count) {
    std::cout << heads << " heads: " << count << " times\n";
  });
}
