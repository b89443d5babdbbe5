// launcher-after-a-loss DEED: a handler in rank 1 kills the last rank, waits until the job has
// failed for that, and then does the deed. A job that gets through its phase prints "done".
//   aborted, misuse  It calls abort() with that reason.
//   abort-and-exit   It calls abort(), and ends at once.
//   throw            The exception ends the process.
//   overflow         It sends more than its overflow memory holds.
//   walk-away        Nothing, but each process leaves a combiner behind with updates in it.
//   regroup-only     Nothing, but the survivors regroup and leave.
//   old-copy         Nothing, but in the next generation it aborts through a copy of the first job.
//   finished         There is no such phase. The last rank exits after a commit, and the rest
//   leave.
#include <unistd.h>

#include <chrono>
#include <csignal>
#include <cstdlib>
#include <iostream>
#include <stdexcept>
#include <string>
#include <thread>

#include "relay/relay.hpp"

namespace {

using relay::Status;

constexpr int many = 1'000'000;

void await_failure(const relay::Job& job) {
  while (!job.failure()) std::this_thread::sleep_for(std::chrono::milliseconds{1});
}

void commit_deed(const std::string& deed, relay::Job& job, relay::Mailbox<pid_t>& mailbox) {
  if (deed == "aborted" || deed == "abort-and-exit") job.abort("the input is corrupt");
  if (deed == "abort-and-exit") std::_Exit(1);
  if (deed == "misuse") job.abort("the input is corrupt", relay::Reason::misuse);
  if (deed == "throw") throw std::runtime_error{"the input is corrupt"};
  if (deed == "overflow") ::setenv("TMPDIR", "/nonexistent", /*overwrite=*/1);
  for (int sent = 0; deed == "overflow" && sent < many; ++sent) mailbox.send(0, 0);
}

Status run_phase(relay::Job& job, const std::string& deed) {
  relay::Updates updates{job};
  relay::UpdateOptions options;
  options.overflow_bytes = 1 << 16;
  relay::Mailbox<pid_t> mailbox{updates,
                                [&](const pid_t& victim, relay::Rank /*from*/) {
                                  if (victim == 0) return;
                                  ::kill(victim, SIGKILL);
                                  await_failure(job);
                                  commit_deed(deed, job, mailbox);
                                },
                                options};
  if (job.generation() == 0 && job.rank() == job.size() - 1) mailbox.send(1, ::getpid());
  return updates.finish();
}

Status walk_away(relay::Job& job) {
  relay::Collectives all{job};
  relay::Updates unfinished{job};
  relay::Mailbox<int> opener{unfinished, [](const int& /*item*/, relay::Rank /*from*/) {}};
  relay::Combiner<int, int> combiner{unfinished, [](int /*key*/, int /*sum*/) {}};
  opener.send(0, 0);
  while (!combiner.absorb(7, 1)) continue;
  if (all.barrier() == Status::done && job.rank() == job.size() - 1) ::kill(::getpid(), SIGKILL);
  await_failure(job);
  return Status::failed;
}

int finish_and_leave(relay::Job& job) {
  relay::Checkpoints checkpoints;
  {
    relay::Updates updates{job};
    relay::Array<int> counts{updates, 1};
    relay::State state{checkpoints, updates};
    if (state.run(1, [&](std::uint64_t /*phase*/) { counts.add(0, 1); }) != Status::done) return 1;
  }
  if (job.rank() == job.size() - 1) std::_Exit(0);
  await_failure(job);
  job.leave();
  return 0;
}

int run(const std::string& deed) {
  auto job = relay::Job::join();
  relay::Job copy = job;
  if (deed == "finished") return finish_and_leave(job);
  if (deed == "regroup-only") {
    if (run_phase(job, deed) == Status::failed) job.regroup().leave();
    return 0;
  }
  const auto failure = job.run_with_recovery([&](relay::Job& now) {
    if (deed == "old-copy" && now.generation() > 0 && now.rank() == 1)
      copy.abort("the input is corrupt");
    return deed == "walk-away" && now.generation() == 0 ? walk_away(now) : run_phase(now, deed);
  });
  std::cout << (failure ? std::string{to_string(failure->reason)} + ": " + failure->message + '\n'
                        : "done\n");
  return failure ? 1 : 0;
}

}  // namespace

int main(int /*argc*/, char** argv) {
  try {
    return run(argv[1]);
  } catch (const std::exception& error) {
    std::cerr << error.what() << '\n';
    return 2;
  }
}
