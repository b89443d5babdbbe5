// For the cases in this folder. Runs short epochs, with recovery, until the file "stop" exists.
// Notes its process id in pid.LAUNCH_RANK. SIGUSR1 makes it crash with exit code 3, and SIGUSR2
// hang.
#include <unistd.h>

#include <csignal>
#include <cstdio>
#include <cstdlib>
#include <fstream>
#include <relay/relay.hpp>

volatile std::sig_atomic_t order = 0;

relay::Status work(relay::Job& job) {
  relay::Conveyor<int> conveyor{job};
  for (int epoch = 1;; ++epoch) {
    while (order == SIGUSR2) ::pause();
    const int wants_to_stop = ::access("stop", F_OK) == 0;
    int stops = 0, next = 0;
    conveyor.begin();
    while (conveyor.advance(next == job.size()) == relay::Status::working) {
      while (next < job.size() && conveyor.push(next, wants_to_stop)) ++next;
      while (auto arrival = conveyor.pull()) stops += arrival->item;
    }
    if (conveyor.failure()) return relay::Status::failed;
    if (epoch == 1) {
      std::ofstream{"pid." + std::to_string(job.launch_rank(job.rank()))} << ::getpid();
      std::printf("running in generation %d\n", job.generation());
    }
    if (stops > 0) return relay::Status::done;
    ::usleep(20'000);
  }
}

int main() try {
  std::setvbuf(stdout, nullptr, _IOLBF, 0);
  std::signal(SIGUSR1, [](int) { std::_Exit(3); });
  std::signal(SIGUSR2, [](int signal) { order = signal; });
  auto job = relay::Job::join();
  if (std::getenv("KILLS_ITS_LAUNCHER") && ::kill(::getppid(), SIGKILL) == 0) std::_Exit(3);
  const bool has_failed = job.run_with_recovery(work).has_value();
  std::puts(has_failed ? "gave up" : "finished");
  return has_failed;
} catch (const relay::Error& error) {
  std::puts(error.what());
  return 2;
}
