// A program's name is safe to print.
#include "os/process_status.hpp"

#include <gtest/gtest.h>
#include <sys/prctl.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <thread>

namespace relay::os {
namespace {

TEST(ProcessStatusTest, ANameHoldsNoEscapeSequence) {
  std::thread{[] {
    ::prctl(PR_SET_NAME, "a\x1b[2J\x9b\x7f-b");
    EXPECT_EQ(program_of(static_cast<int>(::syscall(SYS_gettid))),
              "a?[2J?"
              "?-b");
  }}.join();
}

}  // namespace
}  // namespace relay::os
