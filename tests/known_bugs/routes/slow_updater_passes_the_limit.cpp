// Rank 1 does not call progress() for 8 s. With an argument, it makes an update each second.
#include <unistd.h>

#include <cstdio>
#include <relay/relay.hpp>

int main(int argc, char** /*argv*/) {
  const relay::Job job = relay::Job::join();
  relay::Updates updates{job};
  relay::Array<long> tries{updates, 2};
  for (int second = 0; job.rank() == 1 && second < 8; ++second) {
    if (argc > 1) tries.add(1, 1);
    ::sleep(1);
  }
  const bool is_done = updates.finish() == relay::Status::done;
  if (job.rank() == 0) std::puts(is_done ? "done" : "named");
}
