// The reference's requests and replies as a phase that recovers. One of four processes is lost.
#include <cassert>
#include <csignal>
#include <cstdint>
#include <numeric>
#include <relay/relay.hpp>
#include <vector>

namespace {

relay::Status run_phase(const relay::Job& job) {
  relay::Conveyor<int> requests{job};
  relay::Conveyor<std::int64_t> replies{job};
  std::vector<int> keys(1'000'000);
  std::iota(keys.begin(), keys.end(), 0);
  std::int64_t sum = 0;
  const auto owner = [&](int key) { return key % job.size(); };
  const auto use = [&](std::int64_t value) { sum += value; };
  const auto look_up = [&](int key) {
    if (job.generation() == 0 && key == 500'001) std::raise(SIGKILL);
    return 2 * key + 1;
  };

#include "replies.inc"

  if (replies.failure()) return relay::Status::failed;
  assert(job.size() == 3);
  assert(sum == std::ssize(keys) * std::ssize(keys));
  return relay::Status::done;
}

}  // namespace

int main() {
#include "recovery.inc"
}
