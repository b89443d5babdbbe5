// What an agent sees of a process's ledger, and can do to it, through its own mapping.
#include "bootstrap/shared_ledger.hpp"

#include <gtest/gtest.h>
#include <sys/wait.h>
#include <unistd.h>

#include <csignal>

#include "relay/base/error.hpp"

namespace relay {
namespace {

struct SharedLedgerTest : testing::Test {
  SharedLedger memory;
  SharedLedger agents_view{os::Descriptor{::dup(memory.descriptor())}};
  Ledger ledger{memory};
};

TEST_F(SharedLedgerTest, TheAgentFollowsItPastItsFirstPage) {
  EpochByConveyor votes;
  for (Epoch epoch = 1; epoch <= 1200; ++epoch) {
    ASSERT_TRUE(ledger.vote(ledger.add_conveyor(), epoch));
    votes.push_back(epoch);
    ASSERT_EQ(agents_view.read().possible, votes);
  }
  agents_view.header().is_halted = true;
  EXPECT_TRUE(ledger.is_halted());
  agents_view.reset();
  EXPECT_EQ(memory.read().possible, EpochByConveyor{});
}

TEST_F(SharedLedgerTest, AProcessThatIsHaltedWhileStoppedGetsNoFurtherThanWasRead) {
  const ConveyorId conveyor = ledger.add_conveyor();
  // Another ledger, for the process to tell what it was last granted.
  SharedLedger granted;
  for (int round = 0; round < 50; ++round) {
    agents_view.reset();
    granted.reset();
    const pid_t process = ::fork();
    ASSERT_GE(process, 0);
    if (process == 0) {
      ::alarm(30);
      for (Epoch epoch = 1; ledger.vote(conveyor, epoch); ++epoch) {
        granted.row(0).voted = epoch;
        if (ledger.finish(conveyor, epoch)) granted.row(0).done = epoch;
      }
      ::_exit(0);
    }
    while (granted.row(0).done == 0) continue;
    int status = 0;
    ::kill(process, SIGSTOP);
    ::waitpid(process, &status, WUNTRACED);
    agents_view.header().is_halted = true;
    const LedgerMemory::Reading reading = agents_view.read();
    ::kill(process, SIGCONT);
    ::waitpid(process, &status, 0);
    ASSERT_EQ(status, 0);
    ASSERT_LE(granted.row(0).voted, reading.possible.at(0));
    ASSERT_LE(granted.row(0).done, reading.done.at(0));
  }
}

TEST_F(SharedLedgerTest, OnlyADeathDuringAVigilShows) {
  const auto shows_after = [&](auto work) {
    const pid_t process = ::fork();
    if (process == 0) work(), ::_exit(0);
    EXPECT_EQ(::waitpid(process, nullptr, 0), process);
    return agents_view.has_died();
  };
  EXPECT_FALSE(shows_after([&] { const SharedLedger::Vigil vigil{memory}; }));
  {
    const SharedLedger::Vigil vigil{memory};
    ::close(::dup(memory.descriptor()));
    EXPECT_FALSE(shows_after([] {})) << "a child's end is not its parent's";
  }
  EXPECT_TRUE(shows_after([&] {
    const SharedLedger::Vigil vigil{memory};
    ::_exit(0);
  }));
}

TEST(SharedLedger, MemoryOfAnotherSizeIsRefused) {
  EXPECT_THROW(SharedLedger{os::make_shared_memory(8)}, Error);
}

}  // namespace
}  // namespace relay
