// A process that no launcher has started has no agent, and rules on its own failures.
#include <gmock/gmock.h>

#include "../os/scoped_variable.hpp"
#include "os/clock.hpp"
#include "relay/relay.hpp"

namespace relay {
namespace {

Status run_epoch(Conveyor<int>& conveyor) {
  conveyor.begin();
  Status status = Status::working;
  const Time limit = Clock::now() + 30s;
  while (status == Status::working && Clock::now() < limit) status = conveyor.advance(true);
  return status;
}

struct JobOfOne : testing::Test {
  const ScopedVariable no_launcher{"RELAY_LAUNCHER", "none"};
  const ScopedVariable no_agent{"RELAY_AGENT", "/no/such/program"};
  Job job = Job::join();
  Conveyor<int> conveyor{job};
};

TEST_F(JobOfOne, AnAbortFailsTheNextEpochWithNobodyLostAndARegroupMendsIt) {
  ASSERT_EQ(run_epoch(conveyor), Status::done);
  job.abort("enough");
  ASSERT_EQ(run_epoch(conveyor), Status::failed);
  const Failure failure = job.failure().value();
  EXPECT_EQ(failure.reason, Reason::aborted);
  EXPECT_EQ(failure.message, "enough");
  EXPECT_THAT(failure.lost, testing::IsEmpty());

  Job next = job.regroup();
  EXPECT_EQ(next.generation(), 1);
  EXPECT_EQ(next.previous_rank(0), 0);
  Conveyor<int> fresh{next};
  EXPECT_EQ(run_epoch(fresh), Status::done);
}

TEST_F(JobOfOne, ARegroupEndsTheGenerationBefore) {
  const Job next = job.regroup();
  ASSERT_EQ(job.failure().value().reason, Reason::regrouping);
  EXPECT_EQ(run_epoch(conveyor), Status::failed);
  EXPECT_FALSE(next.failure());
  EXPECT_THROW(static_cast<void>(job.regroup()), MisuseError);
}

}  // namespace
}  // namespace relay
