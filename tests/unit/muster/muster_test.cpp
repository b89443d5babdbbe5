// Musters among threads, which stand for the processes of one node.
#include "muster/muster.hpp"

#include <gmock/gmock.h>
#include <gtest/gtest.h>
#include <sched.h>

#include <filesystem>
#include <future>
#include <thread>

#include "../os/scoped_variable.hpp"
#include "os/text.hpp"

namespace relay::muster {
namespace {

namespace fs = std::filesystem;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::ThrowsMessage;

class MusterByFile : public testing::Test {
 protected:
  ~MusterByFile() override { fs::remove_all(folder_); }

  static std::unique_ptr<Muster> make(Rank rank, int size, const std::string& name = "job") {
    return std::make_unique<Muster>(rank, size, by_file(name), JobOptions{.interface = "lo"});
  }

  static std::future<Roster> start(Rank rank, int size, const std::string& name = "job") {
    return std::async(std::launch::async, [=] {
      const auto muster = make(rank, size, name);
      const std::string ip = muster->arrive().suggested_ip;
      const Formed formed = muster->enrol({.incarnation = random_number(), .ip = ip, .port = 1});
      return rendezvous::SharedRoster::read(muster->take_descriptors(), formed.roster_bytes)
          .value();
    });
  }

  static StartupError error_of(std::future<Roster>& process) {
    try {
      process.get();
    } catch (const StartupError& error) {
      return error;
    }
    return StartupError{"it formed"};
  }

  fs::path only_file() const { return fs::directory_iterator(folder_)->path(); }

  const fs::path folder_ = fs::temp_directory_path() / concat("relay-muster-", random_number());
  const ScopedVariable folder_variable_{"RELAY_JOIN_DIR", folder_.c_str()};
};

TEST_F(MusterByFile, GivesAllOneRosterInRankOrderAndLeavesNoFile) {
  std::vector<std::future<Roster>> processes;
  for (const Rank rank : {3, 1, 0, 2}) processes.push_back(start(rank, 4));
  const Roster first = processes.front().get();
  for (auto& process : std::span{processes}.subspan(1)) {
    EXPECT_EQ(process.get().members, first.members);
  }
  for (Rank rank = 0; rank < 4; ++rank) EXPECT_EQ(first.members[rank].launch_rank, rank);
  EXPECT_EQ(first.shape().node_count(), 1);
  EXPECT_TRUE(fs::is_empty(folder_));
}

TEST_F(MusterByFile, KeepsTwoJobsApart) {
  std::array processes{start(0, 2, "one"), start(1, 2, "two"), start(0, 2, "two"),
                       start(1, 2, "one")};
  const std::uint64_t one = processes[0].get().id;
  const std::uint64_t two = processes[1].get().id;
  EXPECT_NE(one, two);
  EXPECT_EQ(processes[2].get().id, two);
  EXPECT_EQ(processes[3].get().id, one);
}

TEST_F(MusterByFile, KeepsTheSecretFromOtherUsers) {
  const auto rank_zero = make(0, 2);
  EXPECT_EQ(fs::status(folder_).permissions(), fs::perms::owner_all);
  EXPECT_EQ(fs::status(only_file()).permissions(), fs::perms::owner_read | fs::perms::owner_write);
}

TEST_F(MusterByFile, TrustsNoFileThatOthersCouldHaveWrittenOrRead) {
  const auto rank_zero = make(0, 2);
  for (const fs::perms opening : {fs::perms::group_write, fs::perms::others_read}) {
    fs::permissions(only_file(), fs::perms::owner_all | opening);
    EXPECT_THAT([] { by_file("job")->fetch(); }, ThrowsMessage<Error>(HasSubstr("not private")));
  }
}

TEST_F(MusterByFile, IsNotMisledByTheFileOfADeadJob) {
  // Its port now belongs to a program that never answers.
  const auto squatter = os::Socket::listen(*os::Address::parse("127.0.0.1", 0));
  const auto dead_job = by_file("job");
  dead_job->post(Invitation{"127.0.0.1", squatter->own_address().port(), random_secret()});
  std::array early{start(1, 3), start(2, 3)};
  std::this_thread::sleep_for(200ms);
  const std::uint64_t id = start(0, 3).get().id;
  for (auto& process : early) EXPECT_EQ(process.get().id, id);
}

TEST_F(MusterByFile, NamesTheRanksThatNeverCome) {
  const ScopedVariable timeout{"RELAY_STARTUP_TIMEOUT_S", "3"};
  std::array processes{start(0, 4), start(2, 4)};
  for (auto& process : processes) EXPECT_THAT(error_of(process).missing(), ElementsAre(1, 3));
  EXPECT_TRUE(fs::is_empty(folder_));
}

TEST_F(MusterByFile, SaysWhereItLookedIfRankZeroNeverComes) {
  const ScopedVariable timeout{"RELAY_STARTUP_TIMEOUT_S", "0.1"};
  auto process = start(1, 2);
  const StartupError error = error_of(process);
  EXPECT_THAT(error.missing(), ElementsAre(0));
  EXPECT_THAT(error.what(), testing::AllOf(HasSubstr(folder_), HasSubstr("RELAY_JOIN_DIR")));
}

/// Any of the three may be the steward, so repeating it tries that role too.
TEST_F(MusterByFile, NamesARankThatEndsHalfwayWithoutWaitingForTheTimeout) {
  const ScopedVariable timeout{"RELAY_STARTUP_TIMEOUT_S", "10000"};
  for (int round = 0; round < 12; ++round) {
    const Rank quitter = round % 3;
    std::array others{start((quitter + 1) % 3, 3), start((quitter + 2) % 3, 3)};
    make(quitter, 3)->arrive();
    for (auto& other : others) EXPECT_THAT(error_of(other).missing(), ElementsAre(quitter));
  }
}

TEST_F(MusterByFile, RefusesTwoProcessesOfOneRank) {
  const ScopedVariable timeout{"RELAY_STARTUP_TIMEOUT_S", "3"};
  const std::array twins{start(1, 3), start(1, 3)};
  auto rank_zero = start(0, 3);
  EXPECT_THAT(error_of(rank_zero).what(), HasSubstr("is rank 1, and so is one"));
}

// Or a stranger who saw the address on one node could take it on another, and join the two.
TEST(Steward, HasAnotherAddressAndAnswersOtherCallsOnEachNode) {
  const Invitation invitation{"host", 1, random_secret()};
  std::optional<std::pair<os::Address, Callee>> elsewhere;
  std::thread{[&] {
    if (::unshare(CLONE_NEWNET) != 0) return;
    elsewhere.emplace(Steward::address_for(invitation), Steward::of_this_node());
  }}.join();
  if (!elsewhere) GTEST_SKIP() << "it takes root to make a network namespace";
  const auto usurper = os::Socket::listen(elsewhere->first);
  EXPECT_TRUE(os::Socket::listen(Steward::address_for(invitation)));
  EXPECT_NE(elsewhere->second, Steward::of_this_node());
}

}  // namespace
}  // namespace relay::muster
