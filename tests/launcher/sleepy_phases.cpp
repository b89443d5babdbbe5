// launcher-sleepy-phases runs short phases for about 12 s, and rank 0 sleeps before each.
#include <chrono>
#include <cstdint>
#include <cstdio>
#include <exception>
#include <thread>

#include "relay/relay.hpp"

int main() try {
  const relay::Job job = relay::Job::join();
  relay::Updates updates{job};
  constexpr std::uint64_t entries = 1000;
  relay::Array<std::uint64_t> table{updates, entries};
  for (int phase = 0; phase < 12; ++phase) {
    if (job.rank() == 0) std::this_thread::sleep_for(std::chrono::milliseconds{950});
    for (std::uint64_t index = 0; index < entries; ++index) table.update(index, 1);
    if (updates.finish() == relay::Status::failed) return 1;
  }
  return 0;
} catch (const std::exception& error) {
  std::puts(error.what());
  return 2;
}
