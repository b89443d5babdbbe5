// Every process adds one to a counter of rank 0, which prints how many did.
#include <cstdio>
#include <relay/relay.hpp>

int main() {
  auto job = relay::Job::join();
  relay::Updates updates{job};
  relay::Array<int> present{updates, 1};
  present.add(0, 1);
  if (updates.finish() != relay::Status::done) return 1;
  if (job.rank() == 0) std::printf("%d present\n", present.local().values()[0]);
}
