// Every process sends the number of its SAMPLE to rank 0. Sample 0 is bad input, and aborts the
// job.
#include <unistd.h>

#include <cstdio>
#include <cstdlib>
#include <relay/relay.hpp>

int main() try {
  const int sample = std::atoi(std::getenv("SAMPLE"));
  auto job = relay::Job::join();
  if (sample == 0 && job.rank() == 0) job.abort("bad input");
  relay::Conveyor<int> conveyor{job};
  conveyor.begin();
  int sum = 0;
  for (bool has_sent = false; conveyor.advance(has_sent) == relay::Status::working;) {
    has_sent = has_sent || conveyor.push(0, sample);
    while (auto arrival = conveyor.pull()) sum += arrival->item;
  }
  if (job.rank() == 0) ::sleep(1);  // It has a file to close, or more memory to free.
  if (conveyor.failure()) return 1;
  if (job.rank() == 0) {
    std::printf("sample %d: %s\n", sample, sum == sample * job.size() ? "right" : "WRONG");
  }
} catch (const relay::Error& error) {
  std::puts(error.what());
  return 2;
}
