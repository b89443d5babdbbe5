#include "os/log.hpp"

#include <gtest/gtest.h>
#include <unistd.h>

#include <array>
#include <csignal>

namespace relay::test {
namespace {

/// Logs a line to a pipe that nobody reads, and exits with whether SIGPIPE is pending afterwards.
[[noreturn]] void log_to_nobody(bool has_own_sigpipe) {
  std::signal(SIGPIPE, SIG_DFL);
  sigset_t signals;
  ::sigemptyset(&signals);
  if (has_own_sigpipe) ::sigaddset(&signals, SIGPIPE);
  ::pthread_sigmask(SIG_SETMASK, &signals, nullptr);
  if (has_own_sigpipe) std::raise(SIGPIPE);
  std::array<int, 2> ends{};
  if (::pipe(ends.data()) != 0) ::_exit(2);
  ::dup2(ends[1], STDERR_FILENO);
  ::close(ends[0]);
  os::write_log_line("unheard");
  ::sigpending(&signals);
  ::_exit(::sigismember(&signals, SIGPIPE));
}

TEST(Log, ALineThatNobodyReadsKillsNobody) {
  EXPECT_EXIT(log_to_nobody(/*has_own_sigpipe=*/false), testing::ExitedWithCode(0), "");
}

TEST(Log, LeavesTheProgramItsOwnSigpipe) {
  EXPECT_EXIT(log_to_nobody(/*has_own_sigpipe=*/true), testing::ExitedWithCode(1), "");
}

}  // namespace
}  // namespace relay::test
