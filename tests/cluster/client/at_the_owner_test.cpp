// A handler expands what it gets into updates of its own process's parts, without sending them.
#include <gmock/gmock.h>

#include <csignal>
#include <cstdint>
#include <vector>

#include "../../support/call_closure.hpp"
#include "updates_fixture.hpp"

namespace cluster {
namespace {

using testing::HasSubstr;
using testing::Pointee;
using Word = std::uint64_t;

/// The keys of a run have one owner.
struct Key {
  static constexpr Word in_a_run = 16;

  Word placed_by() const { return number / in_a_run; }

  Word number;
};

using Counts = relay::HashMap<Key, Word>;

constexpr Word runs = 3000;

class AtTheOwner : public UpdatesScenario {
 protected:
  static auto expanding_into(Counts& counts) {
    return [&counts](relay::Arrivals<Word> batch) {
      counts.update_here([&](auto update) {
        for (const auto& [run, from] : batch) {
          for (Word place = 0; place < Key::in_a_run; ++place) {
            update({run * Key::in_a_run + place}, place + 1);
          }
        }
      });
    };
  }

  static void expect_each_run(const Counts& counts, relay::Rank rank, Word times) {
    std::size_t own = 0;
    for (Word number = 0; number < runs * Key::in_a_run; ++number) {
      if (counts.owner({number}) != rank) continue;
      ++own;
      ASSERT_THAT(counts.local().find({number}), Pointee(times * (number % Key::in_a_run + 1)));
    }
    EXPECT_EQ(counts.local().size(), own);
  }

  Key first_key_of(const auto& map, relay::Rank owner) const {
    Key key{0};
    while (map.owner(key) != owner) ++key.number;
    return key;
  }
};

TEST_F(AtTheOwner, RunsAreExpandedIntoAFilterATableAndLists) {
  constexpr Word rounds = 20;
  Counts counts{updates};
  relay::Array<Word> seen{updates, runs};
  relay::KeyedLists<Word, Word> repeats{updates};
  relay::Mailbox<Word> post{updates, expanding_into(counts), tight};
  relay::Mailbox<std::uint32_t> filter{updates, [&](std::uint32_t run, relay::Rank /*from*/) {
                                         seen.update_here(run, 1);
                                         const Word times = seen.local().values()[run / ranks];
                                         if (times > 1) repeats.append(run, times);
                                       }};
  for (Word step = 0; step < rounds * runs; ++step) {
    post.send(counts.owner({step % runs * Key::in_a_run}), step % runs);
    if (step < runs) filter.send(seen.owner(step), static_cast<std::uint32_t>(step));
  }
  finish();
  expect_each_run(counts, job.rank(), rounds * ranks);
  EXPECT_EQ(counts.statistics().forwarded, 0);
  EXPECT_EQ(repeats.local().size(), count_own(repeats, runs));
  for (const auto& entry : repeats.local())
    ASSERT_THAT(entry.value, testing::ElementsAre(2, 3, 4, 5));
}

TEST_F(AtTheOwner, UpdatesKeepTheirOrderThroughAWalk) {
  relay::KeyedLists<Key, int> lists{updates};
  const Key key = first_key_of(lists, job.rank());
  lists.update_here(key, 1);
  lists.local().for_each([&](Key /*key*/, const std::vector<int>& list) {
    lists.update_here(key, 2);
    EXPECT_EQ(list.size(), 1);
  });
  lists.update_here(key, 3);
  EXPECT_THAT(lists.local().find(key), Pointee(testing::ElementsAre(1, 2, 3)));
  finish();
}

TEST_F(AtTheOwner, AMisplacedKeyIsThrownOrFailsThePhase) {
  Counts counts{updates};
  const Key own = first_key_of(counts, job.rank());
  const Key foreign = first_key_of(counts, next_rank());
  const auto add_both = [&](auto update) {
    update(own, 1);
    update(foreign, 1);
  };
  EXPECT_THAT([&] { counts.update_here(add_both); },
              testing::ThrowsMessage<relay::MisuseError>(HasSubstr("was given a key of rank")));
  finish();
  EXPECT_THAT(counts.local().find(own), Pointee(1));
  EXPECT_EQ(counts.local().size(), 1);

  counts.update_here([&](auto update) {
    for (int step = 0; step < 100'000; ++step) update(own, 1);
    if (self == 1) update(foreign, 1);
  });
  ASSERT_EQ(updates.finish(), relay::Status::failed);
  EXPECT_EQ(updates.failure().value().reason, relay::Reason::misuse);
  EXPECT_THAT(updates.failure().value().message, HasSubstr("gave update_here() a key of rank 2"));
  expect_recovery(ranks);
}

TEST_F(AtTheOwner, AResumablePhaseIsExactThroughALoss) {
  const Word slices = 8 * ranks;
  relay::Checkpoints checkpoints;
  const auto failure = job.run_with_recovery([&](relay::Job& now) {
    relay::Updates phases{now};
    Counts counts{phases};
    relay::Mailbox<Word> post{phases, expanding_into(counts)};
    relay::State state{checkpoints, phases};
    const relay::Status status =
        state.run_resumable(relay::Until{2}, slices, call_closure, [&](Word phase, Word slice) {
          for (Word run = 0; run < runs; ++run) post.send(counts.owner({run * Key::in_a_run}), run);
          if (self == 1 && phase == 1 && slice >= slices / 2)
            static_cast<void>(std::raise(SIGKILL));
        });
    if (status == relay::Status::done) expect_each_run(counts, now.rank(), 2 * slices);
    return status;
  });
  EXPECT_FALSE(failure);
  EXPECT_EQ(job.size(), ranks - 1);
}

}  // namespace
}  // namespace cluster
