// What a loss would make wrong is either right after one, or refused in a calm run too.
#include <gmock/gmock.h>

#include <csignal>
#include <cstdint>
#include <utility>

#include "updates_fixture.hpp"

namespace cluster {
namespace {

using relay::Status;
using testing::ElementsAre;
using testing::HasSubstr;
using Word = std::uint64_t;

auto refused_for(const char* words) {
  return testing::ThrowsMessage<relay::MisuseError>(HasSubstr(words));
}

class CalmOrNot : public UpdatesScenario {
 protected:
  static constexpr Word keys = 1000;

  /// Rank 1 dies in the second of two phases, each of which adds 1 to every key.
  Status count(relay::State& state, relay::HashMap<Word, Word>& counts, const relay::Job& now) {
    return state.run(2, [&](Word phase) {
      if (phase == 1 && self == 1) static_cast<void>(std::raise(SIGKILL));
      for (Word key = now.rank(); key < keys; key += now.size()) counts.add(key, 1);
    });
  }

  static void fill(relay::HashSet<Word>& set) {
    for (Word key = 0; key < keys; ++key) set.insert(key);
  }

  /// `prepare` gets a set of a second Updates before the restore.
  void expect_same_owners(auto prepare) {
    relay::Checkpoints checkpoints;
    EXPECT_FALSE(job.run_with_recovery([&](relay::Job& now) {
      relay::Updates phases{now};
      relay::Updates earlier{now};
      relay::HashMap<Word, Word> counts{phases};
      relay::HashSet<Word> early{earlier};
      const bool is_filled = prepare(early);
      if (earlier.finish() == Status::failed) return Status::failed;
      relay::State state{checkpoints, phases};
      if (count(state, counts, now) == Status::failed) return Status::failed;

      relay::Updates later{now};
      relay::HashSet<Word> late{later};
      if (!is_filled) fill(early);
      EXPECT_EQ(earlier.finish(), Status::done);
      fill(late);
      EXPECT_EQ(later.finish(), Status::done);
      for (const auto* const set : {&early, &late}) {
        EXPECT_EQ(set->local().size(), counts.local().size());
        for (const Word key : set->local()) EXPECT_TRUE(counts.local().contains(key));
      }
      return Status::done;
    }));
    EXPECT_EQ(job.size(), ranks - 1);
  }
};

TEST_F(CalmOrNot, AKeyHasOneOwnerInEveryUpdates) {
  expect_same_owners([](auto& /*set*/) { return false; });
}

TEST_F(CalmOrNot, AlsoInOneThatWasFilledBeforeTheRestore) {
  expect_same_owners([](auto& set) { return fill(set), true; });
}

TEST_F(CalmOrNot, AMapThatIsGivenAnEmptyPartKeepsItsOwners) {
  relay::Checkpoints checkpoints;
  EXPECT_FALSE(job.run_with_recovery([&](relay::Job& now) {
    relay::Updates phases{now};
    relay::HashMap<Word, Word> counts{phases};
    relay::HashSet<Word> other{phases};
    relay::State state{checkpoints, phases};
    if (count(state, counts, now) == Status::failed) return Status::failed;
    counts.local() = relay::HashMapPart<Word, Word>{now};
    Word moved = 0;
    for (Word key = 0; key < keys; ++key) moved += counts.owner(key) != other.owner(key);
    EXPECT_EQ(moved, 0);
    return Status::done;
  }));
}

TEST_F(CalmOrNot, AnArrayTakesNoPartThatIsPlacedInAnotherWay) {
  relay::Array<Word> cyclic{updates, keys};
  relay::Array<Word> longer{updates, keys + ranks, {.name = "longer"}};
  relay::Array<Word> staying{updates, keys, {.keeps_owners = true, .name = "staying"}};
  relay::Array<Word> twin{updates, keys, {.keeps_owners = true, .name = "twin"}};
  EXPECT_THAT([&] { cyclic.local() = staying.local(); }, refused_for("keeps_owners"));
  EXPECT_THAT([&] { staying.local() = cyclic.local(); }, refused_for("keeps_owners"));
  EXPECT_THAT([&] { cyclic.local() = longer.local(); }, refused_for("array of another size"));
  twin.local().fill([](Word index) { return index + 1; });
  std::swap(staying.local(), twin.local());
  staying.local().for_each([](Word index, Word value) { ASSERT_EQ(value, index + 1); });
}

TEST_F(CalmOrNot, AnswersMustBeTakenBeforeTheCommit) {
  relay::Checkpoints checkpoints;
  relay::Array<Word> sevens{updates, keys, relay::Initial{Word{7}}};
  relay::Gather gather{updates, sevens};
  relay::State state{checkpoints, updates};
  const auto look_up = [&](Word /*phase*/) {
    gather.ask(1);
    finish();
    EXPECT_THAT(gather.take_answers(), ElementsAre(7));
  };
  ASSERT_EQ(state.run(2, look_up), Status::done);
  ASSERT_EQ(state.run(3, [&](Word /*phase*/) { gather.ask(1); }), Status::done);
  EXPECT_THAT([&] { static_cast<void>(gather.take_answers()); }, refused_for("before the commit"));
  ASSERT_EQ(state.run(4, look_up), Status::done);
}

TEST_F(CalmOrNot, SoMustThoseOfAnotherUpdatesIfAPhaseHasAsked) {
  relay::Checkpoints checkpoints;
  relay::Updates beside{job};
  relay::Array<Word> sevens{beside, keys, relay::Initial{Word{7}}};
  relay::Gather gather{beside, sevens};
  relay::State state{checkpoints, updates};
  const auto ask = [&](Word /*phase*/) {
    gather.ask(1);
    EXPECT_EQ(beside.finish(), Status::done);
  };
  ASSERT_EQ(state.restore(), Status::done);
  ask(0);
  ASSERT_EQ(state.run(2, [](Word /*phase*/) {}), Status::done);
  EXPECT_THAT(gather.take_answers(), ElementsAre(7));
  ASSERT_EQ(state.run(3, ask), Status::done);
  EXPECT_THAT([&] { static_cast<void>(gather.take_answers()); }, refused_for("before the commit"));
}

TEST_F(CalmOrNot, AContainerThatIsLocalToASliceIsToldWhereItBelongs) {
  relay::Checkpoints checkpoints;
  relay::State state{checkpoints, updates};
  const auto make = [](Word /*slice*/, relay::Updates& phases) {
    relay::Array<Word> own{phases, keys};
    own.add(0, 1);
  };
  ASSERT_EQ(state.run_resumable(relay::Phase{0}, ranks, make, updates), Status::failed);
  EXPECT_EQ(job.failure().value().reason, relay::Reason::misuse);
  EXPECT_THAT(job.failure().value().message, HasSubstr("Make it before that call"));
  expect_recovery(ranks);
}

TEST_F(CalmOrNot, ASliceCanNotFinishThePhase) {
  relay::Checkpoints checkpoints;
  relay::Array<Word> counts{updates, keys};
  relay::State state{checkpoints, updates};
  const auto make = [](Word /*slice*/, relay::Updates& phases) {
    static_cast<void>(phases.finish());
  };
  ASSERT_EQ(state.run_resumable(relay::Phase{0}, ranks + 1, make, updates), Status::failed);
  EXPECT_EQ(job.failure().value().reason, relay::Reason::misuse);
  EXPECT_THAT(job.failure().value().message, HasSubstr("finish: make of run_resumable"));
  expect_recovery(ranks);
}

}  // namespace
}  // namespace cluster
