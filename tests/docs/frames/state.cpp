// The loops of docs/state.md, each of which loses a process.
#include <cassert>
#include <csignal>
#include <cstdint>
#include <relay/relay.hpp>
#include <vector>

namespace {

constexpr std::uint64_t rounds = 4;

#include "edge.inc"
static_assert(relay::detail::has_known_fields<Edge>());

void lose_rank_1(const relay::Job& job, int generation) {
  if (job.generation() == generation && job.rank() == 1) std::raise(SIGKILL);
}

std::vector<std::uint64_t> share_of(std::uint64_t round, const relay::Job& job) {
  if (round == 2) lose_rank_1(job, 0);
  std::vector<std::uint64_t> keys;
  for (std::uint64_t key = job.rank(); key < 1000; key += job.size()) keys.push_back(key);
  return keys;
}

void use(const relay::HashMapPart<std::uint64_t, int>& part) {
  assert(part.size() > 0);
  part.for_each([](std::uint64_t /*key*/, int count) { assert(count == rounds); });
}

void count_in_rounds(relay::Job& job) {
  const char* const sample = "rounds";
#include "rounds.inc"
  assert(!failure && job.size() == 3);
}

relay::Status count_down(const relay::Job& job, relay::Checkpoints& checkpoints) {
  relay::Updates updates{job};
  relay::Array<int> labels{updates, 100};
  labels.local().fill([](std::uint64_t /*index*/) { return 5; });
  const auto improve = [&](relay::Array<int>& array) {
    for (int& label : array.local().values()) --label;
    if (array.local().values()[0] == 2) lose_rank_1(job, 1);
    return array.local().values()[0];
  };
#include "until.inc"
  assert(state.phase() == 5 && job.size() == 2);
  return relay::Status::done;
}

relay::Status count_slices(const relay::Job& job, relay::Checkpoints& checkpoints) {
  constexpr std::uint64_t slices = 5;
  constexpr std::uint64_t end = rounds;
  const struct {
    std::vector<std::uint64_t> keys_of(std::uint64_t round, std::uint64_t slice) const {
      if (round == 2 && slice == 3) lose_rank_1(job, 2);
      return {slice};
    }

    const relay::Job& job;
  } input{job};
  relay::Updates updates{job};
  relay::HashMap<std::uint64_t, int> counts{updates};
#include "slices.inc"
  assert(job.size() == 1 && counts.local().size() == 5);
  use(counts.local());
  return relay::Status::done;
}

bool recovers(relay::Job& job, const char* name, auto attempt) {
  relay::Checkpoints checkpoints{{.name = name}};
  return !job.run_with_recovery([&](relay::Job& now) { return attempt(now, checkpoints); });
}

}  // namespace

int main() {
  auto job = relay::Job::join();
  count_in_rounds(job);
  return recovers(job, "down", count_down) && recovers(job, "slices", count_slices) ? 0 : 1;
}
