// The first loop of docs/state.md, which loses a process. Its Checkpoints must be the job's only.
#include <cassert>
#include <csignal>
#include <cstdint>
#include <relay/relay.hpp>
#include <vector>

namespace {

constexpr std::uint64_t rounds = 4;

std::vector<std::uint64_t> share_of(std::uint64_t round, const relay::Job& job) {
  if (round == 2 && job.generation() == 0 && job.rank() == 1) std::raise(SIGKILL);
  std::vector<std::uint64_t> keys;
  for (std::uint64_t key = job.rank(); key < 1000; key += job.size()) keys.push_back(key);
  return keys;
}

void use(const relay::HashMapPart<std::uint64_t, int>& part) {
  assert(part.size() > 0);
  part.for_each([](std::uint64_t /*key*/, int count) { assert(count == rounds); });
}

}  // namespace

int main() {
  auto job = relay::Job::join();
#include "rounds.inc"
  assert(!failure && job.size() == 3);
}
