// Four nodes of three, two hops. Rank 1 computes for 8 s without advance(). Rank 3 pushes 60,000
// items to it (none with the argument "quiet"). After a second it pushes ONE item to rank 2, and
// closes. That item's route is 3, 0, 2, and all three keep advancing. Rank 2 prints how long it
// took.
#include <chrono>
#include <cstdio>
#include <cstring>
#include <relay/relay.hpp>
#include <thread>

using namespace std::chrono;

long now_ms() {
  return duration_cast<milliseconds>(steady_clock::now().time_since_epoch()).count();
}

int main(int, char** argv) {
  auto job = relay::Job::join();
  relay::Conveyor<long> conveyor{job, {.hops = 2}};
  const long start = now_ms();
  conveyor.begin();
  if (job.rank() == 1) std::this_thread::sleep_for(8s);

  // More than rank 1's pool holds, and less than the links before it do.
  long for_rank_1 = std::strcmp(argv[1], "quiet") == 0 ? 0 : 60000;
  for (bool is_closed = job.rank() != 3; conveyor.advance(is_closed) == relay::Status::working;) {
    while (auto arrival = conveyor.pull()) {
      if (job.rank() == 2) std::printf("took %ld ms\n", now_ms() - arrival->item);
    }
    if (is_closed) continue;
    while (for_rank_1 > 0 && conveyor.push(1, for_rank_1 * 0x9e3779b97f4a7c15UL)) --for_rank_1;
    is_closed = now_ms() > start + 1000 && conveyor.push(2, now_ms());
    if (is_closed) std::printf("accepted after %ld ms\n", now_ms() - start);
  }
}
