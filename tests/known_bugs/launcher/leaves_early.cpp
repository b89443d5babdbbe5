// After one epoch, rank 0 leaves the job, makes the file "left", and stays. The others begin a
// second epoch once the file "cue" exists, and regroup.
#include <unistd.h>

#include <cstdio>
#include <fstream>
#include <relay/relay.hpp>

relay::Status work(relay::Job& job) {
  if (job.generation() > 0) return relay::Status::done;
  relay::Conveyor<int> conveyor{job};
  const auto run_epoch = [&] {
    conveyor.begin();
    while (conveyor.advance(true) == relay::Status::working) continue;
    return conveyor.failure() ? relay::Status::failed : relay::Status::done;
  };
  if (run_epoch() == relay::Status::failed) return relay::Status::failed;
  if (job.rank() == 0) {
    job.leave();
    std::ofstream{"left"} << '\n';
    ::sleep(30);
    ::_exit(0);
  }
  while (::access("cue", F_OK) != 0) ::usleep(10'000);
  return run_epoch();
}

int main() {
  auto job = relay::Job::join();
  std::puts(job.run_with_recovery(work) ? "gave up" : "regrouped");
}
