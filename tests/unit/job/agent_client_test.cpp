// Start-up under another launcher, among the processes of one node, with a real agent beside them.
#include "job/agent_client.hpp"

#include <gmock/gmock.h>
#include <sched.h>
#include <sys/wait.h>
#include <unistd.h>

#include <algorithm>
#include <filesystem>
#include <thread>

#include "../os/scoped_variable.hpp"
#include "../sockets.hpp"

namespace relay::bootstrap {
namespace {

namespace fs = std::filesystem;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::ThrowsMessage;

using Outcome = std::variant<Roster, StartFailure>;

Outcome join(bool ends_halfway) try {
  AgentClient client{{.interface = "lo"}};
  if (ends_halfway) ::_exit(0);
  const SharedLedger ledger;
  client.enrol(random_number(), client.suggested_ip(), 1, {.timeout = 30s}, ledger);
  os::Poller poller;
  const std::unique_ptr<Channel> agent = client.release().channel;
  agent->move_to(poller);
  std::optional<FromAgent> message;
  if (!test::eventually(poller, [&] { return (message = agent->receive_as<FromAgent>()); })) {
    return StartFailure{"no roster came"};
  }
  return std::get<PackedRoster>(std::get<ToProcess>(*message)).unpack().value();
} catch (const StartupError& error) {
  return StartFailure{error.what(), error.missing()};
}

/// A process as srun would start it.
class Task {
 public:
  Task(Rank rank, int size, const char* name = "job", bool ends_halfway = false) : id_(::fork()) {
    if (id_ == 0) run(rank, size, name, ends_halfway);
  }
  Task(const Task&) = delete;
  ~Task() { wait(); }

  Roster roster() { return std::get<Roster>(outcome()); }
  StartFailure failure() { return std::get<StartFailure>(outcome()); }

 private:
  [[noreturn]] void run(Rank rank, int size, const char* name, bool ends_halfway) noexcept {
    const ScopedVariable launcher{"RELAY_LAUNCHER", "slurm"};
    const ScopedVariable job_name{"RELAY_JOB_NAME", name};
    const ScopedVariable own_rank{"SLURM_PROCID", concat(rank).c_str()};
    const ScopedVariable job_size{"SLURM_STEP_NUM_TASKS", concat(size).c_str()};
    const wire::Bytes bytes = wire::encode(join(ends_halfway));
    ::_exit(::write(file_.number(), bytes.data(), bytes.size()) < 0 ? 1 : 0);
  }

  void wait() {
    if (id_ > 0) ::waitpid(std::exchange(id_, 0), nullptr, 0);
  }

  Outcome outcome() {
    wait();
    return wire::decode<Outcome>(os::Mapping::shared(file_).bytes()).value();
  }

  const os::Descriptor file_ = os::make_shared_memory(1);
  pid_t id_;
};

class StartUp : public testing::Test {
 protected:
  ~StartUp() override { fs::remove_all(folder_); }

  fs::path await_invitation() const {
    os::Poller poller;
    fs::path path;
    EXPECT_TRUE(test::eventually(poller, [&] {
      std::error_code no_folder_yet;
      for (const auto& entry : fs::directory_iterator(folder_, no_folder_yet)) {
        if (!entry.is_directory()) path = entry;
      }
      return !path.empty() && !path.has_extension();
    }));
    return path;
  }

  bool has_no_invitation() const {
    return std::ranges::all_of(fs::directory_iterator{folder_},
                               [](const auto& entry) { return entry.is_directory(); });
  }

  const fs::path folder_ = fs::temp_directory_path() / concat("relay-start-up-", random_number());
  const ScopedVariable folder_variable_{"RELAY_JOIN_DIR", folder_.c_str()};
};

TEST_F(StartUp, GivesAllOneRosterInRankOrderAndLeavesNoInvitation) {
  Task tasks[] = {{3, 4}, {1, 4}, {0, 4}, {2, 4}};
  const Roster first = tasks[0].roster();
  for (Task& task : tasks) EXPECT_EQ(task.roster().members, first.members);
  for (Rank rank = 0; rank < 4; ++rank) EXPECT_EQ(first.members[rank].launch_rank, rank);
  EXPECT_EQ(first.shape().node_count(), 1);
  EXPECT_EQ(first.agents.size(), 1U);
  EXPECT_TRUE(has_no_invitation());
}

TEST_F(StartUp, KeepsTwoJobsApart) {
  Task tasks[] = {{0, 2, "one"}, {1, 2, "two"}, {0, 2, "two"}, {1, 2, "one"}};
  EXPECT_NE(tasks[0].roster().id, tasks[1].roster().id);
  EXPECT_EQ(tasks[2].roster().id, tasks[1].roster().id);
  EXPECT_EQ(tasks[3].roster().id, tasks[0].roster().id);
}

TEST_F(StartUp, KeepsTheSecretFromOtherUsers) {
  const Task rank_zero{0, 2};
  EXPECT_EQ(fs::status(await_invitation()).permissions(),
            fs::perms::owner_read | fs::perms::owner_write);
  EXPECT_EQ(fs::status(folder_).permissions(), fs::perms::owner_all);
  const Task rank_one{1, 2};
}

TEST_F(StartUp, TrustsNoFileThatOthersCouldHaveWrittenOrRead) {
  const auto rank_zero = by_file({0, 2, {"job"}}, 0);
  rank_zero->post(Invitation{"host", 1, random_secret()});
  const auto rank_one = by_file({1, 2, {"job"}}, 0);
  for (const fs::perms opening : {fs::perms::group_write, fs::perms::others_read}) {
    fs::permissions(await_invitation(), fs::perms::owner_all | opening);
    EXPECT_THAT([&] { rank_one->fetch(); }, ThrowsMessage<Error>(HasSubstr("not private")));
  }
}

TEST_F(StartUp, IsNotMisledByTheFileOfADeadJob) {
  // Its port now belongs to a program that never answers.
  const os::Socket squatter = test::listen_on_loopback();
  const auto dead_job = by_file({0, 3, {"\njob", "an earlier step"}}, 0);
  const Invitation stale{"127.0.0.1", squatter.own_address().port(), random_secret()};
  dead_job->post(stale);
  Task early[] = {{1, 3}, {2, 3}};
  std::this_thread::sleep_for(200ms);
  const std::uint64_t id = Task{0, 3}.roster().id;
  for (Task& task : early) EXPECT_EQ(task.roster().id, id);
  EXPECT_TRUE(has_no_invitation()) << "the dead job's file was another one";
}

TEST_F(StartUp, NamesTheRanksThatNeverCome) {
  const ScopedVariable timeout{"RELAY_STARTUP_TIMEOUT_S", "3"};
  Task tasks[] = {{0, 4}, {2, 4}};
  for (Task& task : tasks) EXPECT_THAT(task.failure().missing, ElementsAre(1, 3));
  EXPECT_TRUE(has_no_invitation());
}

TEST_F(StartUp, SaysWhereItLookedIfRankZeroNeverComes) {
  const ScopedVariable timeout{"RELAY_STARTUP_TIMEOUT_S", "0.1"};
  const StartFailure failure = Task{1, 2}.failure();
  EXPECT_THAT(failure.missing, ElementsAre(0));
  EXPECT_THAT(failure.message, testing::AllOf(HasSubstr(folder_), HasSubstr("RELAY_JOIN_DIR")));
}

TEST_F(StartUp, NamesARankThatEndsHalfwayWithoutWaitingForTheTimeout) {
  const ScopedVariable timeout{"RELAY_STARTUP_TIMEOUT_S", "10000"};
  for (int round = 0; round < 12; ++round) {
    const Rank quitter = round % 3;
    const std::string name = concat("job ", round);
    Task others[] = {{(quitter + 1) % 3, 3, name.c_str()}, {(quitter + 2) % 3, 3, name.c_str()}};
    const Task quitting{quitter, 3, name.c_str(), /*ends_halfway=*/true};
    for (Task& other : others) EXPECT_THAT(other.failure().missing, ElementsAre(quitter));
  }
}

TEST_F(StartUp, RefusesTwoProcessesOfOneRank) {
  const ScopedVariable timeout{"RELAY_STARTUP_TIMEOUT_S", "3"};
  const Task twins[] = {{1, 3}, {1, 3}};
  EXPECT_THAT(Task(0, 3).failure().message, HasSubstr("is rank 1, and so is one"));
}

TEST_F(StartUp, RefusesTheLaterOfTwoProcessesOfOneRankThoughOnlyItCalls) {
  const auto earlier = by_file({1, 2, {"\njob"}}, 0);
  Task tasks[] = {{0, 2}, {1, 2}};
  EXPECT_THAT(tasks[0].failure().missing, ElementsAre(1));
  EXPECT_THAT(tasks[1].failure().message, HasSubstr("is rank 1, and so is another"));
}

TEST_F(StartUp, RefusesTheEarlierOfThemThoughTheLaterHasGone) {
  const auto earlier = by_file({1, 2, {"job"}}, 0);
  EXPECT_NO_THROW(earlier->confirm_rank());
  by_file({1, 2, {"job"}}, 0);
  EXPECT_THROW(earlier->confirm_rank(), StartupError);
}

TEST_F(StartUp, RefusesTheEarlierOfThemThoughTheLaterIsOnAnotherHost) {
  const auto earlier = by_file({1, 2, {"job"}}, 0);
  bool is_elsewhere = false;
  std::thread{[&] {
    is_elsewhere = ::unshare(CLONE_NEWNET) == 0;
    if (!is_elsewhere) return;
    EXPECT_THROW(by_file({1, 2, {"job"}}, 0), StartupError);
  }}.join();
  if (!is_elsewhere) GTEST_SKIP() << "it takes root to make a network namespace";
  EXPECT_THROW(earlier->confirm_rank(), StartupError);
}

TEST_F(StartUp, TheAgentMayBeTheRelayProgram) {
  const fs::path relay = fs::read_symlink("/proc/self/exe").replace_filename("relay");
  if (!fs::exists(relay)) GTEST_SKIP() << "this build has no programs";
  const ScopedVariable agent{"RELAY_AGENT", relay.c_str()};
  Task tasks[] = {{0, 2}, {1, 2}};
  EXPECT_EQ(tasks[0].roster().id, tasks[1].roster().id);
}

TEST_F(StartUp, SaysWhatToDoIfTheAgentCannotBeRun) {
  const ScopedVariable timeout{"RELAY_STARTUP_TIMEOUT_S", "3"};
  for (const char* const program : {"/no/such/program", "/bin/false"}) {
    const ScopedVariable agent{"RELAY_AGENT", program};
    EXPECT_THAT(Task(0, 2, program).failure().message, HasSubstr("RELAY_AGENT"));
  }
}

// Or a stranger who saw the name on one node could take it on another, and join the two.
TEST(AgentsSocket, HasAnotherNameAndAnswersOtherCallsOnEachNode) {
  const std::string secret = random_secret();
  std::string elsewhere;
  std::thread{[&] {
    if (::unshare(CLONE_NEWNET) == 0) elsewhere = agents_socket_for(secret);
  }}.join();
  if (elsewhere.empty()) GTEST_SKIP() << "it takes root to make a network namespace";
  EXPECT_NE(elsewhere, agents_socket_for(secret));
  EXPECT_NE(agent_at(elsewhere), agent_at(agents_socket_for(secret)));
}

}  // namespace
}  // namespace relay::bootstrap
