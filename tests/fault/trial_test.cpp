// How a scenario reads the records of processes that are still running.
#include "run/trial.hpp"

#include <gtest/gtest.h>
#include <poll.h>
#include <unistd.h>

#include <csignal>
#include <cstdlib>
#include <utility>

#include "record/recorder.hpp"

namespace {

/// Runs once, when a trial next asks whether a process is alive.
std::function<void()> before_next_poll;

}  // namespace

// NOLINTBEGIN: the linker chooses these names.
extern "C" int __real_poll(pollfd* descriptors, nfds_t count, int timeout_ms);

extern "C" int __wrap_poll(pollfd* descriptors, nfds_t count, int timeout_ms) {
  if (before_next_poll) std::exchange(before_next_poll, nullptr)();
  return __real_poll(descriptors, count, timeout_ms);
}
// NOLINTEND

namespace chaos {
namespace {

TEST(Trial, SeesTheRefusalOfOneThatEndsJustAfterItsRecordWasRead) {
  std::string directory = testing::TempDir() + "relay-trial-XXXXXX";
  ASSERT_NE(::mkdtemp(directory.data()), nullptr);
  Child process{[&] {
    Recorder recorder{directory, {.launch_rank = 0, .pid = ::getpid()}};
    recorder.note_joined({0, {0}, {Lineup::newcomer}, {0}, {"host"}}, 0);
    std::raise(SIGSTOP);
    recorder.note_refusal("it has no quorum");
    return 0;
  }};
  Trial trial{chaos::Setup{}, directory};
  trial.await("it to join", [&] { return !trial.members().empty(); });
  trial.await_stopped({0});
  const auto minority = trial.clients({0});
  ASSERT_EQ(minority.size(), 1U);

  before_next_poll = [&] {
    process.signal(SIGCONT);
    process.wait();
  };
  trial.expect_job_of({});
  EXPECT_NO_THROW(Trial::expect_refused(minority));
  std::filesystem::remove_all(directory);
}

}  // namespace
}  // namespace chaos
