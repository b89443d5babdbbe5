// A resumable call says which phase it is: it runs once through any loss, or it is refused.
#include <gmock/gmock.h>

#include <csignal>
#include <functional>
#include <map>
#include <string>

#include "updates_fixture.hpp"

namespace cluster {
namespace {

using relay::Phase;
using relay::Status;
using relay::Until;
using Word = std::uint64_t;
using Counts = relay::Array<Word>;

constexpr Word size = 6;
constexpr Word slices = 5;

void add_to_all(Word /*slice*/, Counts& counts, Word amount) {
  for (Word index = 0; index < size; ++index) counts.add(index, amount);
}

void add_in_any_phase(Word /*phase*/, Word slice, Counts& counts) {
  add_to_all(slice, counts, 1);
}

using ChosenPhases = UpdatesScenario;

TEST_F(ChosenPhases, ARetrySkipsThePhaseThatIsCommitted) {
  relay::Checkpoints checkpoints;
  EXPECT_FALSE(job.run_with_recovery([&](relay::Job& now) {
    relay::Updates phases{now};
    Counts counts{phases, size};
    relay::State state{checkpoints, phases};
    if (state.run_resumable(Phase{0}, slices, add_to_all, counts, 1) == Status::failed)
      return Status::failed;
    if (self == 1) static_cast<void>(std::raise(SIGKILL));
    if (state.run_resumable(Phase{1}, slices, add_to_all, counts, 100) == Status::failed)
      return Status::failed;
    EXPECT_THAT(counts.local().values(), testing::Each(101 * slices));
    return phases.finish();
  }));
  EXPECT_EQ(job.size(), ranks - 1);
}

TEST_F(ChosenPhases, ACallThatCanNeverRunIsRefused) {
  using Call = std::function<Status(relay::State&, Counts&)>;
  const auto one = [](Word number) -> Call {
    return [=](relay::State& state, Counts& counts) {
      return state.run_resumable(Phase{number}, slices, add_to_all, counts, 1);
    };
  };
  const Call rounds = [](relay::State& state, Counts& counts) {
    return state.run_resumable(Until{1}, slices, add_in_any_phase, counts);
  };
  const Call plain = [](relay::State& state, Counts&) { return state.run(1, [](Word) {}); };
  const Call commit = [](relay::State& state, Counts&) {
    return state.restore() == Status::failed ? Status::failed : state.commit();
  };
  const std::map<std::string, std::pair<Call, Call>> pairs{
      {"one twice", {one(0), one(0)}},          {"a gap", {one(0), one(2)}},
      {"rounds twice", {rounds, rounds}},       {"plain twice", {plain, plain}},
      {"plain after one", {one(0), plain}},     {"one after plain", {plain, one(0)}},
      {"one after a commit", {commit, one(0)}}, {"rounds after a commit", {commit, rounds}}};
  for (const auto& [name, calls] : pairs) {
    SCOPED_TRACE(name);
    {
      relay::Checkpoints checkpoints{{.name = name}};
      relay::Updates phases{job};
      Counts counts{phases, size};
      relay::State state{checkpoints, phases};
      ASSERT_EQ(calls.first(state, counts), Status::done);
      ASSERT_EQ(calls.second(state, counts), Status::failed);
    }
    const relay::Failure failure = job.failure().value();
    EXPECT_EQ(failure.reason, relay::Reason::misuse);
    EXPECT_THAT(failure.message, testing::HasSubstr(name == "a gap" ? "comes next" : "never run"));
    job = job.regroup();
  }
}

}  // namespace
}  // namespace cluster
