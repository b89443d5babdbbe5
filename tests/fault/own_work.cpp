// Under a pause limit, rank 1 spends long in Relay's code or for ever in its own, in the way that
// the argument names. Rank 0 waits for it and prints the outcome. For own_work_test.py.
#include <fcntl.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <array>
#include <chrono>
#include <csignal>
#include <cstdio>
#include <cstdlib>
#include <relay/relay.hpp>
#include <string>
#include <thread>

namespace {

using namespace std::chrono_literals;
using relay::Status;
using Word = std::uint64_t;
using Lists = relay::HashMap<Word, std::vector<Word>, relay::Erasable<relay::Append>, Word>;

/// Together they take over twice the test's pause limit, and each far less than it.
constexpr int slow_steps = 100;
constexpr auto slow_step = 50ms;

std::string_view way;
/// So many more calls of the allocator, or syncs, are slow in this thread.
thread_local int slow_allocations = 0;
thread_local int slow_syncs = 0;
/// These together take over five limits.
thread_local int slow_removals = 0;

void dawdle(int& steps_left) {
  if (steps_left == 0) return;
  --steps_left;
  if (way == "stopped" && steps_left == slow_steps / 2) static_cast<void>(std::raise(SIGSTOP));
  std::this_thread::sleep_for(slow_step);
}

[[noreturn]] void spin() {
  for (volatile int turns = 0;;) turns = turns + 1;
}

struct EndlessAdd {
  void operator()(long& /*value*/, const long& /*amount*/) const { spin(); }
};

struct EndlessSum {
  long value = 0;
  EndlessSum& operator+=(const EndlessSum& /*amount*/) { spin(); }
};

Status use_lists(relay::Job& job) {
  relay::Updates updates{job};
  std::optional<Lists> lists{std::in_place, updates};
  for (Word key = 0; job.rank() == 1 && key < 4'000'000; ++key) {
    if (lists->owner(key) == 1) lists->append(key, key);
  }
  if (updates.finish() == Status::failed) return Status::failed;
  Word first = 0;
  while (lists->owner(first) != 1) ++first;
  if (job.rank() == 0) lists->erase(first);
  if (job.rank() == 1 && way != "clear") slow_allocations = slow_steps;
  if (updates.finish() == Status::failed) return Status::failed;
  if (job.rank() == 1 && way == "clear") {
    slow_allocations = slow_steps;
    lists->local().clear();
  }
  if (slow_allocations > 0) job.abort("Relay's work was short");
  return updates.finish();
}

Status commit(relay::Job& job, const std::string& directory) {
  relay::Checkpoints checkpoints{{.directory = directory}};
  relay::Updates updates{job};
  relay::Array<long> array{updates, 2};
  relay::State state{checkpoints, updates};
  if (way == "slice") {
    return state.run_resumable(
        relay::Phase{0}, 2,
        [](std::uint64_t /*slice*/, const relay::Rank& rank) { rank == 1 ? spin() : void(); },
        job.rank());
  }
  if (way == "removal-from-disk") {
    const Status status = state.run(2, [&](std::uint64_t phase) {
      array.add(job.rank(), 1);
      if (job.rank() == 0 && phase == 1) slow_removals = 3;
    });
    if (slow_removals > 0) job.abort("too few files were removed");
    return status == Status::done ? updates.finish() : status;
  }
  return state.run(1, [&](std::uint64_t /*phase*/) {
    array.add(job.rank(), 1);
    if (job.rank() == 1) slow_syncs = 1;
  });
}

Status call_back(relay::Job& job) {
  relay::Updates updates{job};
  relay::Array<long, EndlessAdd> array{updates, 2};
  relay::Array<EndlessSum> sums{updates, 2};
  relay::Mailbox<int> single{updates, [](int, relay::Rank) { spin(); }};
  relay::Mailbox<int> batches{
      updates, [](relay::Arrivals<int>) { spin(); }, {.conveyor = {.label = 1}}};
  relay::ByteMailbox bytes{updates, 8, [](auto, relay::Rank) { spin(); }};
  const std::array<std::byte, 8> item{};
  if (job.rank() == 0) {
    if (way == "operation") array.update(1, 1);
    if (way == "operator") sums.update(1, {1});
    if (way == "handler") single.send(1, 0);
    if (way == "batch-handler") batches.send(1, 0);
    if (way == "byte-handler") bytes.send(1, item);
  }
  return updates.finish();
}

}  // namespace

[[gnu::noinline]] void* operator new(std::size_t bytes) {
  dawdle(slow_allocations);
  return std::malloc(bytes);  // NOLINT(*-no-malloc)
}
[[gnu::noinline]] void operator delete(void* memory) noexcept {
  if (way == "clear") dawdle(slow_allocations);
  std::free(memory);  // NOLINT(*-no-malloc)
}
[[gnu::noinline]] void operator delete(void* memory, std::size_t /*bytes*/) noexcept {
  operator delete(memory);
}

extern "C" int fsync(int descriptor) {  // NOLINT(*-inconsistent-declaration-parameter-name)
  if (std::exchange(slow_syncs, 0) > 0)
    std::this_thread::sleep_for(way == "dead-disk" ? 1h : slow_steps * slow_step);
  return static_cast<int>(::syscall(SYS_fsync, descriptor));
}

// NOLINTBEGIN(*-inconsistent-declaration-parameter-name)
extern "C" int unlinkat(int folder, const char* path, int flags) noexcept {
  if (slow_removals > 0) {
    --slow_removals;
    std::this_thread::sleep_for(4500ms);
  }
  return static_cast<int>(::syscall(SYS_unlinkat, folder, path, flags));
}

extern "C" int unlink(const char* path) noexcept {
  return unlinkat(AT_FDCWD, path, 0);
}

extern "C" int remove(const char* path) noexcept {
  return unlink(path) == 0 ? 0 : unlinkat(AT_FDCWD, path, AT_REMOVEDIR);
}
// NOLINTEND(*-inconsistent-declaration-parameter-name)

int main(int /*argc*/, char** argv) {
  way = argv[1];
  relay::Job job = relay::Job::join();
  const bool has_lists = way == "erase" || way == "clear" || way == "stopped";
  const bool commits = way.ends_with("disk") || way == "slice";
  const Status status = has_lists ? use_lists(job)
                        : commits ? commit(job, argv[2])
                                  : call_back(job);
  if (job.rank() == 0) std::puts(status == Status::done ? "done" : job.failure()->message.c_str());
}
