// Job::run_with_recovery() retries what a retry can cure, a bounded number of times, and says why.
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <csignal>
#include <string>
#include <vector>

#include "relay/relay.hpp"

namespace cluster {
namespace {

using relay::Job;
using relay::Reason;
using relay::Status;
using testing::HasSubstr;

Status run_empty_epoch(const Job& job) {
  relay::Conveyor<int> conveyor{job};
  conveyor.begin();
  Status status = Status::working;
  while (status == Status::working) status = conveyor.advance(/*no_more_pushes=*/true);
  return status;
}

/// Rank 0 dies while all send updates. `survivors` is how many must be left for a phase to succeed.
Status lose_rank_0_down_to(int survivors, const Job& job) {
  constexpr int rounds = 100'000;
  relay::Updates updates{job};
  relay::Array<int> counts{updates, static_cast<std::size_t>(job.size())};
  for (int round = 0; round < rounds; ++round) {
    if (round == rounds / 2 && job.rank() == 0 && job.size() > survivors) std::raise(SIGKILL);
    for (int index = 0; index < job.size(); ++index) counts.add(index, 1);
  }
  if (updates.finish() == Status::failed) return Status::failed;
  EXPECT_THAT(counts.local().values(), testing::ElementsAre(rounds * job.size()));
  return Status::done;
}

class Recovery : public testing::Test {
 protected:
  /// Also fails the test instead of spinning.
  std::optional<relay::Failure> run(const std::function<Status(Job&)>& phase) {
    options.report = [this](const std::string& line) { reports.push_back(line); };
    const auto count_and_run = [&](Job& current) {
      if (++attempts > 10) throw std::runtime_error("the phase is retried without end");
      return phase(current);
    };
    return job.run_with_recovery(count_and_run, options);
  }

  void expect_no_retry(Reason reason, const char* words, const std::function<Status(Job&)>& phase) {
    const relay::Failure failure = run(phase).value();
    EXPECT_EQ(attempts, 1);
    EXPECT_EQ(failure.reason, reason);
    EXPECT_THAT(failure.message, HasSubstr(words));
    EXPECT_EQ(reports, std::vector(job.rank() == 0 ? 1 : 0, failure.message));
  }

  /// Without a regroup and an epoch after it, the launcher would fail the job.
  void TearDown() override {
    if (!job.failure()) return;
    job = job.regroup();
    EXPECT_EQ(run_empty_epoch(job), Status::done);
  }

  Job job = Job::join();
  const int launched = job.size();
  relay::RecoveryOptions options;
  int attempts = 0;
  std::vector<std::string> reports;
};

TEST_F(Recovery, OutlivesALossThatRaisesTheNeedForMemory) {
  std::size_t least = 0;
  try {
    relay::Conveyor<int>{job, {.memory_bytes = 1}};
  } catch (const relay::MisuseError& error) {
    const std::string message = error.what();
    least = std::stoull(message.substr(message.rfind("least ") + 6));
  }
  EXPECT_FALSE(run([&](Job& current) {
    const relay::ByteConveyor large{current, {}, 512 << 10};
    relay::Conveyor<int> tight{current, {.memory_bytes = least}};
    EXPECT_LE(tight.statistics().memory_bound_bytes, least);
    if (current.generation() == 0 && current.rank() == 5) std::raise(SIGKILL);
    const int count = 5000 * current.size();
    int pushed = 0;
    int pulled = 0;
    tight.begin();
    Status status = Status::working;
    while ((status = tight.advance(pushed == count)) == Status::working) {
      while (pushed < count && tight.push(pushed % current.size(), pushed)) ++pushed;
      while (tight.pull()) ++pulled;
    }
    EXPECT_TRUE(status == Status::failed || pulled == count);
    return status;
  }));
  EXPECT_EQ(job.size(), launched - 1);
}

TEST_F(Recovery, AGivenBoundThatALossMakesTooSmallGrowsAndIsLogged) {
  constexpr std::size_t given_bytes = 8 << 20;
  EXPECT_FALSE(run([&](Job& current) {
    testing::internal::CaptureStderr();
    relay::ByteConveyor large{current, {.memory_bytes = given_bytes}, 512 << 10};
    const bool has_warned =
        testing::internal::GetCapturedStderr().find("memory bound") != std::string::npos;
    EXPECT_EQ(has_warned, large.statistics().memory_bound_bytes > given_bytes);
    if (current.generation() == 0 && current.rank() == 5) std::raise(SIGKILL);
    const auto warnings = relay::Collectives{current}.all_reduce(int{has_warned}, relay::Add{});
    EXPECT_NE(warnings, 0);
    return warnings ? Status::done : Status::failed;
  }));
  EXPECT_EQ(job.size(), launched - 1);
}

TEST_F(Recovery, RedoesThePhaseAfterEachLoss) {
  EXPECT_FALSE(run([&](Job& current) { return lose_rank_0_down_to(launched - 2, current); }));
  EXPECT_EQ(job.size(), launched - 2);
  EXPECT_EQ(attempts, 3);
  // Launch rank 1 spoke of the first loss, and was the second.
  const auto tells = testing::AllOf(HasSubstr("lost rank 0"), HasSubstr("Regrouping"));
  EXPECT_THAT(reports, testing::Each(tells));
  EXPECT_EQ(reports.size(), job.rank() == 0 ? 1U : 0U);
}

TEST_F(Recovery, GivesUpOnALossThatKeepsComing) {
  options.max_regroups = 2;
  const auto failure = run([](Job& current) { return lose_rank_0_down_to(0, current); }).value();
  EXPECT_EQ(attempts, 3);
  EXPECT_EQ(job.generation(), 2);
  EXPECT_EQ(failure.reason, Reason::lost);
  EXPECT_THAT(failure.lost, testing::ElementsAre(0));
  EXPECT_THAT(failure.message, HasSubstr("max_regroups is 2"));
  EXPECT_EQ(reports, std::vector(job.rank() == 1 ? 1 : 0, failure.message));
}

TEST_F(Recovery, FollowsAProcessThatRegroups) {
  if (job.rank() == 1) job = job.regroup();
  EXPECT_FALSE(run(run_empty_epoch));
  EXPECT_EQ(job.generation(), 1);
}

TEST_F(Recovery, DoesNotRetryAnOverflow) {
  ::setenv("TMPDIR", "/nonexistent", /*overwrite=*/1);
  expect_no_retry(Reason::overflow, "the same overflow would come again", [](Job& current) {
    relay::Updates updates{current};
    relay::Mailbox<int> bomb{updates,
                             [&](int item, relay::Rank /*from*/) {
                               bomb.send(0, item);
                               bomb.send(0, item);
                             },
                             {.overflow_bytes = 4 << 20}};
    bomb.send(0, 0);
    return updates.finish();
  });
}

TEST_F(Recovery, DoesNotRetryMisuse) {
  expect_no_retry(Reason::misuse, "the same misuse would come again", [](Job& current) {
    if (current.rank() == 1) relay::Conveyor<int>{current}.begin();
    return run_empty_epoch(current);
  });
}

TEST_F(Recovery, KeepsTheMessageOfAPhaseThatAbortsAndReturnsAtOnce) {
  expect_no_retry(Reason::aborted, "your input is empty", [](Job& current) {
    if (current.rank() != 1) return run_empty_epoch(current);
    current.abort("your input is empty");
    return Status::failed;
  });
}

TEST_F(Recovery, TellsTheOthersOfAPhaseThatFailsByItself) {
  expect_no_retry(Reason::aborted, "the phase of rank 1 ", [](Job& current) {
    return current.rank() == 1 ? Status::failed : run_empty_epoch(current);
  });
}

}  // namespace
}  // namespace cluster
