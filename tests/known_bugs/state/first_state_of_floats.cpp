// Every attempt adds the same weights before its restore. All but rank 0 die in phase 0.
#include <csignal>

#include "relay/relay.hpp"

int main() {
  auto job = relay::Job::join();
  relay::Checkpoints checkpoints{{.directory = "saved"}};
  const auto failure = job.run_with_recovery([&](relay::Job& now) {
    relay::Updates updates{now};
    relay::HashMap<std::uint64_t, double> weights{updates};
    for (int term = now.rank(); term < 10'000; term += now.size())
      weights.add(term % 101, 0.1 * term);
    return relay::State{checkpoints, updates}.run(2, [&](std::uint64_t /*phase*/) {
      if (now.generation() == 0 && now.rank() > 0) static_cast<void>(std::raise(SIGKILL));
    });
  });
  return failure ? 1 : 0;
}
