// launcher-pausing-root empty|closed|quiet TURNS runs epochs of that kind until one fails, and says
// which. Rank 0 takes its turns slowly, so that each sees a wave of the endgame through. After so
// many it stops its launcher and itself.
#include <unistd.h>

#include <chrono>
#include <csignal>
#include <iostream>
#include <string>
#include <thread>

#include "relay/relay.hpp"

int main(int /*argc*/, char** argv) try {
  const std::string kind = argv[1];
  int turns_left = std::stoi(argv[2]);
  const relay::Job job = relay::Job::join();
  relay::Conveyor<int> conveyor{job};
  int epoch = 0;
  for (; !conveyor.failure(); ++epoch) {
    conveyor.begin(kind == "quiet" ? relay::Ending::when_quiet : relay::Ending::when_closed);
    bool has_pushed = kind == "empty";
    while (conveyor.advance(has_pushed) == relay::Status::working) {
      has_pushed = has_pushed || conveyor.push(job.rank(), epoch);
      while (conveyor.pull()) {
      }
      if (job.rank() != 0 || epoch == 0 || turns_left == 0) continue;
      std::this_thread::sleep_for(std::chrono::milliseconds{50});
      if (--turns_left > 0) continue;
      ::kill(::getppid(), SIGSTOP);
      ::kill(::getpid(), SIGSTOP);
    }
  }
  std::cout << "epoch " << epoch << " lost";
  for (const relay::Rank rank : conveyor.failure().value_or(relay::Failure{}).lost)
    std::cout << ' ' << rank;
  std::cout << std::endl;
  return 1;
} catch (const std::exception& error) {
  std::cout << "threw: " << error.what() << std::endl;
  return 2;
}
