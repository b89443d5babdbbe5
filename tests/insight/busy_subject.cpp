// A job that spends its time on updates of one array, beside containers that get no traffic.
#include <chrono>
#include <relay/relay.hpp>
#include <thread>

int main() {
  const auto job = relay::Job::join();
  relay::Updates updates{job};
  const relay::Array<int> unused_before{updates, 1, {.conveyor = {.label = 1}}};
  relay::Array<int> counts{updates, 1};
  const relay::Array<int> unused_after{updates, 1, {.conveyor = {.label = 2}}};
  for (int step = 0; step < 100; ++step) {
    counts.add(0, 1);
    // Stands for work of the program's own.
    std::this_thread::sleep_for(std::chrono::milliseconds{5});
    updates.begin_and_serve();
  }
  return updates.finish() == relay::Status::done ? 0 : 1;
}
