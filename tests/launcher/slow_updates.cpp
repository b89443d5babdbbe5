// One rank works slowly in a phase, in the way that the argument names, while the others wait for
// it. Rank 0 prints the outcome. For test_slow_updates.py.
#include <chrono>
#include <csignal>
#include <cstdio>
#include <relay/relay.hpp>
#include <string>
#include <thread>

#include "../support/call_closure.hpp"

namespace {

using namespace std::chrono_literals;
using relay::Rank;
using relay::Status;

/// Together they take more than twice the test's pause limit.
constexpr int steps = 100;
void take_a_step() {
  std::this_thread::sleep_for(50ms);
}

void repeat(int count, auto action) {
  for (int done = 0; done < count; ++done) action();
}

void slowly(auto action) {
  repeat(steps, [&] {
    action();
    take_a_step();
  });
}

/// Until the launcher ends it, or the rank has been named.
void hang(const relay::Job& job, auto action) {
  while (!job.failure()) {
    action();
    take_a_step();
  }
}

struct SlowAdd {
  void operator()(long& value, const long& amount) const {
    value += amount;
    take_a_step();
  }
};

Status run_phase(relay::Job& job, const std::string& way) {
  relay::Updates updates{job};
  relay::Array<long> array{updates, 2};
  relay::Array<long, SlowAdd> slow_array{updates, 2};
  relay::Array<long, relay::Combining<relay::Add>> combined{updates, 2};
  relay::Mailbox<int> mailbox{updates, [](int, Rank) { take_a_step(); }};
  relay::Mailbox<int> stuck{
      updates, [&](int, Rank) { hang(job, [&] { array.add(0, 1); }); }, {.conveyor = {.label = 1}}};
  relay::ByteMailbox bytes{updates, 8, [&](auto, Rank) {
                             if (way == "byte-handler") take_a_step();
                           }};
  const std::byte item[8]{};
  if (job.rank() == 0) {
    if (way == "handler") repeat(steps, [&] { mailbox.send(1, 0); });
    if (way == "byte-handler") repeat(steps, [&] { bytes.send(1, item); });
    if (way == "operation") repeat(steps, [&] { slow_array.update(1, 1); });
    if (way == "stuck-handler") stuck.send(1, 0);
    return updates.finish();
  }
  array.add(0, 1);
  if (way == "update") slowly([&] { array.add(0, 1); });
  if (way == "try-update") slowly([&] { static_cast<void>(array.try_update(0, 1)); });
  if (way == "byte-send") slowly([&] { bytes.send(0, item); });
  if (relay::ThreadHandle own{array}; way == "handle") slowly([&] { own.add(0, 1); });
  if (relay::ThreadHandle own{bytes}; way == "byte-handle") slowly([&] { own.send(0, item); });
  if (way == "hot-key") repeat(20000, [&] { combined.add(0, 1); });
  if (way == "hot-key" || way == "survey") slowly([&] { combined.add(0, 1); });
  if (way == "stuck-program") hang(job, [] {});
  if (way == "stuck-refused") {
    while (array.try_update(1, 1)) {
    }
    // They are for this rank itself, which makes no room without a turn.
    hang(job, [&] { repeat(1 << 16, [&] { static_cast<void>(array.try_update(1, 1)); }); });
  }
  return updates.finish();
}

/// Between nodes, a burst has the later keys wait in bins.
Status count_in_runs(relay::Job& job) {
  relay::Updates updates{job};
  relay::HashMap<std::uint64_t, long> counts{updates};
  const auto add = [&counts, key = std::uint64_t{1} << 60]() mutable { counts.add(++key, 1); };
  if (job.rank() == 1) {
    repeat(70'000, add);
    updates.begin_and_serve();
    repeat(3, [&] { slowly(add); });
  }
  return updates.finish();
}

/// Rank 2 crashes, and rank 1 comes to the end of a long loop before it looks.
void work_through_a_failure(relay::Job& job, bool has_updates) {
  relay::Updates updates{job};
  relay::Array<long> array{updates, 3};
  if (job.rank() == 2) std::raise(SIGKILL);
  while (!updates.failure()) updates.begin_and_serve();
  if (job.rank() == 1) slowly([&] { has_updates ? array.add(0, 1) : updates.begin_and_serve(); });
  static_cast<void>(updates.finish());
  job = job.regroup();
  // One that was named during the regroup would fail this generation at once.
  const bool is_done = relay::Updates{job}.finish() == Status::done;
  if (job.rank() == 0) std::printf("%s with %d\n", is_done ? "regrouped" : "failed", job.size());
}

/// Rank 2 crashes once slice 0 has been applied, so that its replay sends nothing.
Status replay(relay::Job& job, relay::Checkpoints& checkpoints) {
  relay::Updates updates{job};
  relay::Array<long> array{updates, 3};
  relay::State state{checkpoints, updates};
  if (state.restore() == Status::failed) return Status::failed;
  return state.run_resumable(array, relay::Phase{0}, 3, call_closure,
                             [&](std::uint64_t slice, auto update) {
                               if (slice == 0 && job.generation() > 0)
                                 return slowly([&] { update(0, 1); });
                               if (slice == 0) repeat(steps, [&] { update(0, 1); });
                               if (job.rank() != 2) return;
                               repeat(10, [&] {
                                 updates.begin_and_serve();
                                 take_a_step();
                               });
                               std::raise(SIGKILL);
                             });
}

/// Rank 2 crashes, and rank 1 goes on updating though it has been told. Rank 0 regroups.
void ignore_a_failure(relay::Job& job) {
  relay::Updates updates{job};
  relay::Array<long> array{updates, 3};
  if (job.rank() == 2) std::raise(SIGKILL);
  static_cast<void>(updates.finish());
  while (job.rank() == 1) {
    array.add(0, 1);
    take_a_step();
  }
  job = job.regroup();
  std::puts("regrouped");
}

}  // namespace

int main(int /*argc*/, char** argv) {
  const std::string way = argv[1];
  relay::Job job = relay::Job::join();
  if (way == "ignore-a-failure") {
    ignore_a_failure(job);
    return 0;
  }
  if (way.ends_with("-after-a-failure")) {
    work_through_a_failure(job, way.starts_with("update"));
    return 0;
  }
  if (way == "replay") {
    relay::Checkpoints checkpoints;
    const auto failure =
        job.run_with_recovery([&](relay::Job& current) { return replay(current, checkpoints); });
    if (job.rank() == 0) std::printf("%s with %d\n", failure ? "failed" : "done", job.size());
    return 0;
  }
  const Status status = way == "runs" ? count_in_runs(job) : run_phase(job, way);
  if (job.rank() == 0) std::puts(status == Status::done ? "done" : job.failure()->message.c_str());
}
