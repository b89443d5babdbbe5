// Rank 0 walks its part of a capped map, and polls there for an answer of rank 2. Meanwhile rank 1
// updates that part. With an argument, rank 2 stays outside Relay until those updates are made.
#include <unistd.h>

#include <cstdio>
#include <filesystem>
#include <fstream>
#include <relay/relay.hpp>

namespace {

void await_file(const char* name) {
  for (int turn = 0; turn < 1000 && !std::filesystem::exists(name); ++turn) ::usleep(10'000);
}

}  // namespace

int main(int argc, char** /*argv*/) {
  auto job = relay::Job::join();
  relay::Updates updates{job};
  relay::HashMap<long, long> counts{updates, {.overflow_bytes = 16 << 20}};
  bool is_answered = false;
  relay::Mailbox<int> answers{updates, [&](int, relay::Rank) { is_answered = true; }};
  for (long key = 0; key < 1000; ++key) counts.add(key, 1);
  if (updates.finish() != relay::Status::done) return 2;

  if (job.rank() == 0) {
    counts.local().for_each([&](long, long) {
      if (!is_answered && argc > 1) std::ofstream{"go"} << '\n';
      while (!is_answered && !updates.failure()) updates.progress();
    });
    std::ofstream{"go"} << '\n';
  } else if (job.rank() == 1) {
    await_file("go");
    for (long item = 0; item < 9'000'000; ++item) {
      if (counts.owner(item % 300'000) == 0) counts.add(item % 300'000, 1);
    }
    std::ofstream{"made"} << '\n';
  } else {
    if (argc > 1) await_file("made");
    answers.send(0, 1);
  }
  const bool is_done = updates.finish() == relay::Status::done;
  if (job.rank() == 0) std::puts(is_done ? "done" : updates.failure()->message.c_str());
}
