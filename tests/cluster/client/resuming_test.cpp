// A resumable phase may feed any containers and handlers, and a loss costs only unfinished slices.
#include <gmock/gmock.h>

#include <chrono>
#include <csignal>
#include <functional>
#include <optional>
#include <set>
#include <thread>

#include "../../support/call_closure.hpp"
#include "updates_fixture.hpp"

namespace cluster {
namespace {

using relay::Status;
using testing::Each;
using Word = std::uint64_t;

constexpr Word size = 12;
constexpr Word slices = 9;
constexpr Word unfinished_and_witness = 3 + 1;

struct AddAndCall {
  void operator()(Word index, Word& value, Word amount) const {
    value += amount;
    call(index);
  }

  std::function<void(Word index)> call;
};
using Calling = relay::Array<Word, AddAndCall>;

/// For three processes. Rank 1 dies at the end of its third slice.
class Resuming : public UpdatesScenario {
 protected:
  void end_slice(Word slice) {
    ++made;
    if (self == 1 && slice >= slices - ranks) static_cast<void>(std::raise(SIGKILL));
  }

  /// Each slice adds 1 to each element.
  Status resume(
      relay::State& state, auto& array, const std::function<void(Word)>& also = [](Word) {}) {
    return state.run_resumable(array, relay::Phase{0}, slices, call_closure,
                               [&](Word slice, auto update) {
                                 also(slice);
                                 for (Word index = 0; index < size; ++index) update(index, 1);
                                 end_slice(slice);
                               });
  }

  std::optional<relay::Failure> run(const std::function<Status(relay::Updates&)>& attempt) {
    return job.run_with_recovery([&](relay::Job& now) {
      made = 0;
      relay::Updates phases{now};
      return attempt(phases) == Status::done ? phases.finish() : Status::failed;
    });
  }

  void expect_made_again(Word count) {
    EXPECT_EQ(job.size(), ranks - 1);
    EXPECT_EQ(relay::Collectives{job}.all_reduce(made), count);
  }

  void expect_refusal(const std::function<Status(relay::Updates&)>& attempt) {
    const relay::Failure failure = run(attempt).value();
    EXPECT_EQ(failure.reason, relay::Reason::misuse);
    EXPECT_THAT(failure.message, testing::HasSubstr("since the last commit"));
    expect_recovery(job.size());
  }

  relay::Checkpoints checkpoints{{.commit_interval = std::chrono::seconds{0}}};
  /// In the last attempt.
  Word made = 0;
};

TEST_F(Resuming, SlicesMayFeedAnyContainersAndHandlers) {
  EXPECT_FALSE(run([&](relay::Updates& phases) {
    relay::Array<Word> seen{phases, size, with_label(1)};
    Calling counts{phases, size, {}, {[&](Word index) { ++*seen.local().find(index); }}};
    relay::HashMap<Word, Word, relay::Combining<relay::Add>> merged{phases};
    relay::DisjointSets sets{phases, slices + 1};
    relay::Mailbox<Word> post{phases, [&](Word index, relay::Rank) { counts.update(index, 1); }};
    relay::State state{checkpoints, phases};
    const auto make = [&](Word /*round*/, Word slice) {
      for (Word index = 0; index < size; ++index) {
        post.send(0, index);
        merged.add(index, 1);
      }
      sets.join(slice, slice + 1);
      end_slice(slice);
    };
    if (state.run_resumable(relay::Until{1}, slices, call_closure, make) == Status::failed)
      return Status::failed;
    EXPECT_THAT(counts.local().values(), Each(slices));
    EXPECT_THAT(seen.local().values(), Each(slices));
    merged.local().for_each([](Word /*key*/, Word sum) { EXPECT_EQ(sum, slices); });
    if (sets.finish() == Status::failed) return Status::failed;
    EXPECT_THAT(sets.local().values(), Each(0));
    return Status::done;
  }));
  expect_made_again(unfinished_and_witness);
}

/// The total's own process is the one that dies.
TEST_F(Resuming, ATotalInAnArrayHasTheSlicesThatAreNotMadeAgain) {
  EXPECT_FALSE(run([&](relay::Updates& phases) {
    relay::Array<Word> counts{phases, size};
    relay::Array<Word> totals{phases, 2, with_label(1)};
    relay::State state{checkpoints, phases};
    if (state.restore() == Status::failed) return Status::failed;
    EXPECT_TRUE(job.generation() > 0 || totals.owner(1) == 1);
    if (resume(state, counts, [&](Word slice) { totals.add(1, slice); }) == Status::failed)
      return Status::failed;
    const Word* const own = totals.local().find(1);
    EXPECT_EQ(relay::Collectives{phases.job()}.all_reduce(own != nullptr ? *own : 0),
              slices * (slices - 1) / 2);
    return Status::done;
  }));
  expect_made_again(unfinished_and_witness);
}

TEST_F(Resuming, AWriteThroughAReferenceCountsOnce) {
  EXPECT_FALSE(run([&](relay::Updates& phases) {
    relay::Array<Word> counts{phases, size};
    relay::State state{checkpoints, phases};
    if (state.restore() == Status::failed) return Status::failed;
    Word& first = counts.local().values()[0];
    if (resume(state, counts, [&](Word) { first += 100; }) == Status::failed) return Status::failed;
    Word own = 0;
    for (const Word count : counts.local().values()) own += count;
    EXPECT_EQ(relay::Collectives{phases.job()}.all_reduce(own), slices * (size + 100));
    return Status::done;
  }));
  expect_made_again(unfinished_and_witness);
}

TEST_F(Resuming, ACommitOfSlicesLeavesThePhaseAndTheValues) {
  EXPECT_FALSE(run([&](relay::Updates& phases) {
    relay::Array<Word> counts{phases, size};
    int calls = 0;
    relay::State state{checkpoints, phases, calls};
    if (state.restore() == Status::failed) return Status::failed;
    EXPECT_EQ(state.phase(), 0U);
    EXPECT_EQ(++calls, 1);
    return resume(state, counts, [&](Word) { EXPECT_EQ(state.phase(), 0U); });
  }));
  expect_made_again(unfinished_and_witness);
}

TEST_F(Resuming, AnEarlierChangeToAnotherContainerCostsTheProgress) {
  EXPECT_FALSE(run([&](relay::Updates& phases) {
    relay::Array<Word> counts{phases, size};
    relay::Array<int> calls{phases, 1};
    relay::State state{checkpoints, phases};
    if (state.restore() == Status::failed) return Status::failed;
    for (int& count : calls.local().values()) ++count;
    if (resume(state, counts) == Status::failed) return Status::failed;
    EXPECT_THAT(counts.local().values(), Each(slices));
    EXPECT_THAT(calls.local().values(), Each(1));
    return Status::done;
  }));
  expect_made_again(slices);
}

TEST_F(Resuming, SoDoesAnUpdateOfAScratchContainer) {
  EXPECT_FALSE(run([&](relay::Updates& phases) {
    relay::Array<Word> counts{phases, size};
    relay::Array<int> seen{phases, slices, {.is_scratch = true}};
    relay::State state{checkpoints, phases};
    if (state.restore() == Status::failed) return Status::failed;
    if (resume(state, counts, [&](Word slice) { seen.add(slice, 1); }) == Status::failed)
      return Status::failed;
    EXPECT_THAT(seen.local().values(), Each(1));
    return Status::done;
  }));
  expect_made_again(slices);
}

TEST_F(Resuming, OrAQuestionToAGather) {
  EXPECT_FALSE(run([&](relay::Updates& phases) {
    relay::Array<Word> counts{phases, size};
    relay::Array<int> weights{phases, slices};
    relay::Gather lookup{phases, weights};
    relay::State state{checkpoints, phases};
    if (state.restore() == Status::failed) return Status::failed;
    Word asked = 0;
    const auto ask = [&](Word slice) {
      lookup.ask(slice);
      ++asked;
    };
    if (resume(state, counts, ask) == Status::failed) return Status::failed;
    const auto take = [&] { return lookup.take_answers(); };
    EXPECT_THAT(
        take, testing::ThrowsMessage<relay::MisuseError>(testing::HasSubstr("before the commit")));
    EXPECT_EQ(relay::Collectives{phases.job()}.all_reduce(asked), slices);
    return Status::done;
  }));
  expect_made_again(slices);
}

TEST_F(Resuming, OrAWriteToAPartOfAnotherUpdates) {
  EXPECT_FALSE(run([&](relay::Updates& phases) {
    relay::Updates others{phases.job()};
    relay::Array<Word> seen{others, size};
    relay::Array<Word> counts{phases, size};
    relay::State state{checkpoints, phases};
    if (state.restore() == Status::failed) return Status::failed;
    Word& own = seen.local().values()[0];
    if (resume(state, counts, [&](Word) { ++own; }) == Status::failed) return Status::failed;
    EXPECT_EQ(relay::Collectives{phases.job()}.all_reduce(own), slices);
    return Status::done;
  }));
  expect_made_again(slices);
}

TEST_F(Resuming, OrAChangeToAValue) {
  EXPECT_FALSE(run([&](relay::Updates& phases) {
    relay::Array<Word> counts{phases, size};
    bool has_seen_a_first_slice = false;
    relay::State state{checkpoints, phases, has_seen_a_first_slice};
    if (state.restore() == Status::failed) return Status::failed;
    const auto note = [&](Word slice) { has_seen_a_first_slice |= slice < ranks; };
    if (resume(state, counts, note) == Status::failed) return Status::failed;
    EXPECT_TRUE(has_seen_a_first_slice);
    return Status::done;
  }));
  expect_made_again(slices);
}

TEST_F(Resuming, OrAWriteToScratchValuesThatCannotBeSaved) {
  EXPECT_FALSE(run([&](relay::Updates& phases) {
    const auto insert = [](std::set<Word>& set, Word member) { set.insert(member); };
    relay::Array<std::set<Word>, decltype(insert), Word> seen{phases, size, {.is_scratch = true}};
    const auto note = [&](Word index) {
      std::set<Word>& set = *seen.local().find(index);
      set.insert(set.size());
    };
    Calling counts{phases, size, {}, {note}};
    relay::State state{checkpoints, phases};
    if (state.restore() == Status::failed || resume(state, counts) == Status::failed)
      return Status::failed;
    EXPECT_THAT(seen.local().values(), Each(testing::SizeIs(slices)));
    return Status::done;
  }));
  expect_made_again(slices);
}

TEST_F(Resuming, WithoutANamedContainerAnyEarlierChangeIsRefused) {
  expect_refusal([&](relay::Updates& phases) {
    relay::Array<Word> counts{phases, size};
    relay::State state{checkpoints, phases};
    if (state.restore() == Status::failed) return Status::failed;
    if (self == 2) counts.add(0, 1);
    return state.run_resumable(relay::Phase{0}, slices, [](Word /*slice*/) {});
  });
}

/// It changes nothing at the phase's start, which is what a retry sees too.
TEST_F(Resuming, AWriteThatWouldUndoFinishedSlicesComesBeforeThem) {
  EXPECT_FALSE(run([&](relay::Updates& phases) {
    relay::Array<Word> counts{phases, size};
    relay::Array<int> seen{phases, slices};
    relay::State state{checkpoints, phases};
    if (state.restore() == Status::failed) return Status::failed;
    for (int& count : seen.local().values()) count = 0;
    if (resume(state, counts, [&](Word slice) { seen.add(slice, 1); }) == Status::failed)
      return Status::failed;
    EXPECT_THAT(counts.local().values(), Each(slices));
    EXPECT_THAT(seen.local().values(), Each(1));
    return Status::done;
  }));
  expect_made_again(unfinished_and_witness);
}

TEST_F(Resuming, APlainPhaseGetsNothingOfFinishedSlices) {
  EXPECT_FALSE(run([&](relay::Updates& phases) {
    relay::Array<Word> counts{phases, size};
    relay::State state{checkpoints, phases};
    if (state.restore() == Status::failed) return Status::failed;
    if (job.generation() == 0) return resume(state, counts);
    for (Word index = 0; index < size && self == 2; ++index) counts.add(index, 1);
    EXPECT_EQ(phases.finish(), Status::done);
    EXPECT_THAT(counts.local().values(), Each(1));
    return Status::done;
  }));
  expect_made_again(0);
}

/// Slices are slow until there is a snapshot. Rank 1 dies then, and rank 2 in the replay.
class Snapshots : public UpdatesScenario {
 protected:
  static constexpr Word many_slices = 2000;
  static constexpr Word keys = 100;

  /// Each slice calls `also`, and adds `amount` to each key. Returns how many updates were sent.
  Word count(relay::State& state, auto& counts, Word amount, const std::function<void()>& also) {
    if (state.restore() == Status::failed) return 0;
    ++calls;
    const std::size_t held_before = checkpoints.held_bytes();
    Word made = 0;
    const auto make = [&](Word /*slice*/, auto update) {
      also();
      for (Word key = 0; key < keys; ++key) update(key, amount);
      if (job.generation() == 1 && self == 2 && ++made == 2) die();
      if (job.generation() > 0) return;
      if (self == 1 && checkpoints.held_bytes() > held_before) die();
      std::this_thread::sleep_for(std::chrono::milliseconds{100});
    };
    if (state.run_resumable(counts, relay::Phase{0}, many_slices, call_closure, make) ==
        Status::failed)
      return 0;
    return relay::Collectives{job}.all_reduce(counts.statistics().pushed).value_or(0);
  }

  void run(const std::function<Word(relay::Updates&)>& attempt) {
    EXPECT_FALSE(job.run_with_recovery([&](relay::Job& now) {
      relay::Updates phases{now};
      return attempt(phases) > 0 ? phases.finish() : Status::failed;
    }));
    EXPECT_EQ(job.size(), ranks - 2);
  }

  static void die() { static_cast<void>(std::raise(SIGKILL)); }

  relay::Checkpoints checkpoints{{.commit_interval = std::chrono::hours{1}}};
  int calls = 0;
};

TEST_F(Snapshots, OnlyTheKeysOfTheLostGetTheirUpdatesAgain) {
  run([&](relay::Updates& phases) {
    relay::Array<Word> counts{phases, keys};
    relay::Array<int> made{phases, 1};
    relay::State state{checkpoints, phases};
    const Word sent = count(state, counts, 1, [&] { made.add(0, 1); });
    if (sent == 0) return sent;
    EXPECT_LT(sent, many_slices * keys);
    EXPECT_THAT(counts.local().values(), Each(many_slices));
    EXPECT_THAT(made.local().values(), Each(many_slices));
    return sent;
  });
}

TEST_F(Snapshots, SlicesThatDifferAfterALossGoBackToTheCommit) {
  run([&](relay::Updates& phases) {
    relay::HashMap<Word, Word> counts{phases};
    relay::State state{checkpoints, phases, calls};
    const Word amount = 1 + job.generation();
    const Word sent = count(state, counts, amount, [] {});
    if (sent == 0) return sent;
    counts.local().for_each([&](Word, Word sum) { EXPECT_EQ(sum, amount * many_slices); });
    EXPECT_EQ(relay::Collectives{job}.all_reduce(counts.local().size()), keys);
    EXPECT_EQ(calls, 1);
    return sent;
  });
}

TEST_F(Snapshots, AndSoDoThoseThatWriteThroughAReference) {
  run([&](relay::Updates& phases) {
    relay::Array<Word> counts{phases, keys};
    relay::State state{checkpoints, phases};
    const Word sent = count(state, counts, 1, [&] { ++counts.local().values()[0]; });
    if (sent == 0) return sent;
    Word own = 0;
    for (const Word sum : counts.local().values()) own += sum;
    EXPECT_EQ(relay::Collectives{job}.all_reduce(own), many_slices * (keys + 1));
    return sent;
  });
}

class Stragglers : public UpdatesScenario {
 protected:
  /// Each slice of that rank takes a second, and a thread makes the updates.
  void expect_to_be_relieved(relay::Rank slow) {
    constexpr Word share = 30;
    relay::Checkpoints checkpoints{{.commit_interval = std::chrono::hours{1}}};
    relay::Array<Word> times_made{updates, share * ranks};
    relay::State state{checkpoints, updates};
    Word made = 0;
    const auto make = [&](Word /*round*/, Word slice) {
      if (job.rank() == slow) std::this_thread::sleep_for(std::chrono::seconds{1});
      std::thread{[&] { relay::ThreadHandle{times_made}.add(slice, 1); }}.join();
      ++made;
    };
    ASSERT_EQ(state.run_resumable(relay::Until{1}, share * ranks, call_closure, make),
              Status::done);
    EXPECT_THAT(times_made.local().values(), Each(1));
    EXPECT_EQ(made < share, job.rank() == slow) << made;
  }
};

TEST_F(Stragglers, OthersMakeTheSlicesOfASlowProcess) {
  expect_to_be_relieved(2);
}

TEST_F(Stragglers, AlsoIfThatIsRank0) {
  expect_to_be_relieved(0);
}

}  // namespace
}  // namespace cluster
