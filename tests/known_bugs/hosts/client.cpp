// Runs epochs until one fails, and prints each outcome with its time. SIGUSR1 is a crash.
//   ITEMS     how many each process pushes in an epoch; 3,000 by default
//   FIRST_ITEMS  how many instead in the first 40 epochs of each generation
//   REGROUPS  if set, it regroups after a failure and goes on
//   RECOVERS  if set, it does that in run_with_recovery(), and so can be drained
//   COMMITS   if set with RECOVERS, it first commits a state, so that a short timeout applies
//   ENDS_WELL  if set, it regroups after a failure and then ends in good order
//   WORKERS   if set, a new thread computes for 20 ms before each epoch
//   NEW_CONVEYORS  if set, each epoch has its own
//   LINGERS   if set, it stays for a minute after a failure
//   AWAITS    a file that must exist before it makes its conveyor
#include <unistd.h>

#include <chrono>
#include <csignal>
#include <cstdio>
#include <cstdlib>
#include <ctime>
#include <optional>
#include <relay/relay.hpp>
#include <thread>

namespace {

double now() {
  return std::chrono::duration<double>{std::chrono::system_clock::now().time_since_epoch()}.count();
}

void compute() {
  for (const std::clock_t end = std::clock() + CLOCKS_PER_SEC / 50; std::clock() < end;) continue;
}

bool commit_once(relay::Job& job, relay::Checkpoints& checkpoints) {
  relay::Updates updates{job};
  relay::HashMap<long, long> counts{updates};
  relay::State state{checkpoints, updates};
  return state.run(1, [&](std::uint64_t) { counts.add(job.rank(), 1); }) != relay::Status::failed &&
         updates.finish() != relay::Status::failed;
}

void run_until_failure(relay::Job& job) {
  const long usual_items = std::getenv("ITEMS") ? std::atol(std::getenv("ITEMS")) : 3000;
  relay::Conveyor<long> conveyor{job};
  const char* const first_items = std::getenv("FIRST_ITEMS");
  for (int epoch = 0; !conveyor.failure(); ++epoch, ::usleep(50'000)) {
    const long items = first_items && epoch < 40 ? std::atol(first_items) : usual_items;
    if (std::getenv("NEW_CONVEYORS")) conveyor = relay::Conveyor<long>{job};
    if (std::getenv("WORKERS")) std::getenv("CONTROL") ? compute() : std::thread{compute}.join();
    conveyor.begin();
    for (long next = 0; conveyor.advance(next == items) == relay::Status::working;) {
      while (next < items && conveyor.push(next % job.size(), next * 0x9e3779b97f4a7c15ul)) ++next;
      while (conveyor.pull()) {
      }
    }
    if (!conveyor.failure()) std::printf("done %.1f on %d\n", now(), job.size());
  }
  const auto failure = *conveyor.failure();
  std::printf("failed %.1f %s %zu named: %s\n", now(), to_string(failure.reason).data(),
              failure.lost.size(), failure.message.c_str());
}

}  // namespace

int main() try {
  ::setlinebuf(stdout);
  std::signal(SIGUSR1, [](int) { ::_exit(1); });
  auto job = relay::Job::join();
  if (const char* const file = std::getenv("AWAITS")) {
    std::puts("done joining");
    while (::access(file, F_OK) != 0) ::usleep(50'000);
  }
  if (std::getenv("RECOVERS")) {
    std::optional<relay::Checkpoints> checkpoints;
    if (std::getenv("COMMITS")) checkpoints.emplace();
    static_cast<void>(job.run_with_recovery([&](relay::Job& current) {
      if (!checkpoints || commit_once(current, *checkpoints)) run_until_failure(current);
      return relay::Status::failed;
    }));
    return 1;
  }
  for (run_until_failure(job); std::getenv("REGROUPS"); run_until_failure(job)) job = job.regroup();
  if (std::getenv("ENDS_WELL")) {
    job = job.regroup();
    relay::Conveyor<long> conveyor{job};
    for (conveyor.begin(); conveyor.advance(true) == relay::Status::working;) continue;
    return 0;
  }
  if (std::getenv("LINGERS")) ::sleep(60);
  return 1;
} catch (const relay::RegroupRefused& error) {
  std::printf("refused %s\n", error.what());
  return 1;
}
