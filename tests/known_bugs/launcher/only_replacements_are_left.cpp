// Rank 5 crashes, and ranks 0 to 3 do once they have the list. Rank 4 then kills its launcher.
#include <unistd.h>

#include <chrono>
#include <csignal>
#include <iostream>
#include <relay/relay.hpp>
#include <thread>

using namespace std::chrono_literals;

int main() try {
  auto first = relay::Job::join();
  const int self = first.launch_rank(first.rank());
  const auto failure = first.run_with_recovery([&](relay::Job& job) {
    if (job.generation() == 0) {
      std::this_thread::sleep_for(1s);
      if (self == 5) std::raise(SIGKILL);
      while (!job.failure()) std::this_thread::sleep_for(1ms);
      if (self < 4) std::raise(SIGKILL);
      // The replacements come meanwhile.
      std::this_thread::sleep_for(3s);
      return relay::Status::failed;
    }
    if (self == 4) {
      ::kill(::getppid(), SIGKILL);
      ::pause();
    }
    relay::Updates updates{job};
    const relay::Array<int> array{updates, 1};
    return updates.finish();
  });
  std::cout << (failure ? "failed" : "done") << '\n';
} catch (const relay::NotAdmitted&) {
  std::cout << "not admitted\n";
}
