// Rank 0 sends items to rank 1, whose handler passes each on to rank 2. That one rests first.
#include <chrono>
#include <cstdint>
#include <cstdlib>
#include <iostream>
#include <relay/relay.hpp>
#include <thread>

int main(int /*count*/, char** arguments) {
  const auto job = relay::Job::join();
  relay::Updates updates{job};
  relay::Mailbox<std::uint64_t> inbox{updates,
                                      [&](std::uint64_t item, relay::Rank /*from*/) {
                                        if (job.rank() == 1) inbox.send(2, item);
                                      },
                                      {.overflow_bytes = 16 << 20}};
  if (job.rank() == 2) std::this_thread::sleep_for(std::chrono::seconds{std::atoi(arguments[1])});
  for (std::uint64_t item = 0; job.rank() == 0 && item < 4'000'000; ++item) inbox.send(1, item);
  const bool is_done = updates.finish() == relay::Status::done;
  if (job.rank() == 0)
    std::cout << (is_done ? "done" : to_string(updates.failure()->reason)) << '\n';
}
