// A resumable phase in which the program's operations or handlers run touches only its container.
#include <gmock/gmock.h>

#include <csignal>
#include <functional>
#include <optional>
#include <set>

#include "updates_fixture.hpp"

namespace cluster {
namespace {

using relay::Status;
using testing::Each;
using Word = std::uint64_t;

constexpr Word size = 12;
constexpr Word slices = 9;
constexpr const char* changed = "another container changed";
constexpr const char* handled = "handler or another container's operation";

struct AddAndCall {
  void operator()(Word index, Word& value, Word amount) const {
    value += amount;
    call(index, value);
  }

  std::function<void(Word index, Word value)> call;
};
using Calling = relay::Array<Word, AddAndCall>;

class SideEffects : public UpdatesScenario {
 protected:
  /// Each slice calls `also`, and adds 1 to each element.
  Status resume(
      relay::Updates& phases, auto& array, const std::function<void(Word)>& also = [](Word) {}) {
    relay::State state{checkpoints, phases};
    if (state.restore() == Status::failed) return Status::failed;
    return state.run_resumable(array, slices, [&](Word slice, auto update) {
      also(slice);
      for (Word index = 0; index < size; ++index) update(index, 1);
    });
  }

  /// The rounds before the last are over by then.
  void lose_rank_1_in_the_last_round(Word slice) const {
    if (self == 1 && slice >= slices - ranks) static_cast<void>(std::raise(SIGKILL));
  }

  std::optional<relay::Failure> run(const std::function<Status(relay::Updates&)>& attempt) {
    return job.run_with_recovery([&](relay::Job& now) {
      relay::Updates phases{now};
      return attempt(phases);
    });
  }

  void expect_refusal(const char* words, const std::function<Status(relay::Updates&)>& attempt) {
    const relay::Failure failure = run(attempt).value();
    EXPECT_EQ(failure.reason, relay::Reason::misuse);
    EXPECT_THAT(failure.message, testing::HasSubstr(words));
    expect_recovery(job.size());
  }

  relay::Checkpoints checkpoints;
};

TEST_F(SideEffects, AnOperationThatWritesAKeptPartIsRefused) {
  expect_refusal(changed, [&](relay::Updates& phases) {
    relay::Array<Word> seen{phases, size, with_label(1)};
    Calling counts{phases, size, {}, {[&](Word index, Word) { ++*seen.local().find(index); }}};
    return resume(phases, counts);
  });
}

TEST_F(SideEffects, AnOperationThatWritesAScratchPartIsRefused) {
  expect_refusal(changed, [&](relay::Updates& phases) {
    relay::HashSet<Word> unseen{phases, {.is_scratch = true}};
    Calling counts{phases, size, {}, {[&](Word, Word) { unseen.local().clear(); }}};
    for (Word key = 0; key < 100; ++key) unseen.insert(key);
    return resume(phases, counts);
  });
}

TEST_F(SideEffects, AnOperationThatWritesAPartOfAnotherUpdatesIsRefused) {
  expect_refusal(changed, [&](relay::Updates& phases) {
    relay::Updates others{phases.job()};
    relay::Array<Word> seen{others, size};
    Word& first = seen.local().values()[0];
    Calling counts{phases, size, {}, {[&](Word, Word) { ++first; }}};
    return resume(phases, counts);
  });
}

TEST_F(SideEffects, AnOperationBesideValuesThatCannotBeComparedIsRefused) {
  expect_refusal("can't compare", [&](relay::Updates& phases) {
    const auto insert = [](std::set<Word>& set, Word member) { set.insert(member); };
    relay::Array<std::set<Word>, decltype(insert), Word> seen{phases, size, {.is_scratch = true}};
    const auto note = [&](Word index, Word value) { seen.local().find(index)->insert(value); };
    Calling counts{phases, size, {}, {note}};
    return resume(phases, counts);
  });
}

TEST_F(SideEffects, AnOperationThatWritesTheResumedPartIsRefused) {
  expect_refusal(handled, [&](relay::Updates& phases) {
    relay::Array<Word> counts{phases, size};
    Calling other{
        phases, size, with_label(1), {[&](Word index, Word) { ++*counts.local().find(index); }}};
    return resume(phases, counts, [&](Word slice) { other.update(slice, 1); });
  });
}

TEST_F(SideEffects, AHandlerIsRefused) {
  expect_refusal(handled, [&](relay::Updates& phases) {
    relay::Array<Word> counts{phases, size};
    relay::Mailbox<Word> post{phases, [&](Word, relay::Rank) { ++counts.local().values()[0]; }};
    return resume(phases, counts, [&](Word slice) { post.send(0, slice); });
  });
}

TEST_F(SideEffects, AHandlerOfBytesIsRefused) {
  expect_refusal(handled, [&](relay::Updates& phases) {
    relay::Array<Word> counts{phases, size};
    relay::ByteMailbox post{phases, 8, [&](auto, relay::Rank) { ++counts.local().values()[0]; }};
    return resume(phases, counts, [&](Word /*slice*/) { post.send(0, {}); });
  });
}

/// Only a survivor writes, and only once. If it kept its work, the retry would see no write.
TEST_F(SideEffects, AnOperationThatWroteBeforeALossIsRefused) {
  expect_refusal(changed, [&](relay::Updates& phases) {
    relay::Array<Word> seen{phases, size, with_label(1)};
    const auto note = [&](Word index, Word value) {
      if (index == 0 && value == 1) *seen.local().find(0) = 1;
    };
    Calling counts{phases, size, {}, {note}};
    return resume(phases, counts, [&](Word slice) { lose_rank_1_in_the_last_round(slice); });
  });
  EXPECT_EQ(job.size(), ranks - 1);
}

TEST_F(SideEffects, AHandlerThatRanBeforeALossIsRefused) {
  expect_refusal(handled, [&](relay::Updates& phases) {
    relay::Array<Word> counts{phases, size};
    relay::Mailbox<Word> post{phases, [&](Word, relay::Rank) { ++counts.local().values()[0]; }};
    return resume(phases, counts, [&](Word slice) {
      if (slice == 0) post.send(0, slice);
      lose_rank_1_in_the_last_round(slice);
    });
  });
  EXPECT_EQ(job.size(), ranks - 1);
}

TEST_F(SideEffects, AnOperationMayReadAnotherPartThroughALoss) {
  EXPECT_FALSE(run([&](relay::Updates& phases) {
    relay::Array<Word> weights{phases, size, relay::Initial{5}, with_label(1)};
    const relay::Mailbox<Word> unused{phases, [](Word, relay::Rank) {}};
    const auto add = [&](Word index, Word& sum, Word) { sum += *weights.local().find(index); };
    relay::Array<Word, decltype(add)> sums{phases, size, {}, add};
    const auto also = [&](Word slice) { lose_rank_1_in_the_last_round(slice); };
    if (resume(phases, sums, also) == Status::failed) return Status::failed;
    EXPECT_THAT(sums.local().values(), Each(5 * slices));
    // The survivors have kept what they had applied.
    EXPECT_LT(sums.statistics().pushed, size * (slices / 2));
    return phases.finish();
  }));
  EXPECT_EQ(job.size(), ranks - 1);
}

TEST_F(SideEffects, BuiltInOperationsMayShareThePhaseThroughALoss) {
  EXPECT_FALSE(run([&](relay::Updates& phases) {
    relay::Array<Word> counts{phases, size};
    relay::Array<int> made{phases, slices};
    relay::DisjointSets sets{phases, slices + 1};
    const auto also = [&](Word slice) {
      made.add(slice, 1);
      sets.join(slice, slice + 1);
      lose_rank_1_in_the_last_round(slice);
    };
    if (resume(phases, counts, also) == Status::failed) return Status::failed;
    if (sets.finish() == Status::failed) return Status::failed;
    EXPECT_THAT(counts.local().values(), Each(slices));
    EXPECT_THAT(made.local().values(), Each(1));
    EXPECT_THAT(sets.local().values(), Each(0));
    return phases.finish();
  }));
  EXPECT_EQ(job.size(), ranks - 1);
}

}  // namespace
}  // namespace cluster
