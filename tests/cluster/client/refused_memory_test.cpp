// Wherever a process is refused memory, it alone is lost, and the others go on.
#include <gmock/gmock.h>
#include <sys/resource.h>
#include <unistd.h>

#include <fstream>
#include <functional>
#include <new>
#include <optional>

#include "relay/relay.hpp"

namespace cluster {
namespace {

using Word = std::uint64_t;

class RefusedMemory : public testing::Test {
 protected:
  /// `work` is that of the first generation.
  void expect_loss_of_rank_0(const std::function<void(relay::Updates&)>& work) {
    const auto failure = job.run_with_recovery([&](relay::Job& now) {
      relay::Updates updates{now};
      try {
        if (now.generation() == 0) work(updates);
      } catch (const std::bad_alloc&) {
        EXPECT_EQ(self, 0);
      }
      return updates.finish();
    });
    EXPECT_EQ(failure.has_value(), self == 0);
    EXPECT_EQ(job.size(), self == 0 ? ranks : ranks - 1);
  }

  static void limit_memory() {
    rlim_t pages = 0;
    std::ifstream{"/proc/self/statm"} >> pages;
    const rlimit limit{pages * ::getpagesize() + (32 << 20), RLIM_INFINITY};
    ASSERT_EQ(::setrlimit(RLIMIT_AS, &limit), 0);
  }

  relay::Job job = relay::Job::join();
  const relay::Rank self = job.rank();
  const int ranks = job.size();
};

TEST_F(RefusedMemory, InACollective) {
  expect_loss_of_rank_0([&](relay::Updates& /*updates*/) {
    const auto refuse = [](int& /*sum*/, const int& /*next*/) { throw std::bad_alloc{}; };
    EXPECT_FALSE(relay::Collectives{job}.all_reduce(1, refuse));
  });
}

TEST_F(RefusedMemory, InACombiner) {
  expect_loss_of_rank_0([&](relay::Updates& updates) {
    relay::Combiner<Word, Word> combiner{updates, [](Word, Word) { throw std::bad_alloc{}; }};
    updates.begin_and_serve();
    EXPECT_TRUE(self != 0 || combiner.absorb(0, 1));
    EXPECT_EQ(updates.finish(), relay::Status::failed);
  });
}

TEST_F(RefusedMemory, InOverflowMemory) {
  expect_loss_of_rank_0([&](relay::Updates& updates) {
    relay::Mailbox<Word> bomb{updates, [&](Word item, relay::Rank /*from*/) {
                                for (int copy = 0; copy < 1000; ++copy) bomb.send(0, item);
                              }};
    if (self == 0) {
      limit_memory();
      bomb.send(0, 0);
    }
    EXPECT_EQ(updates.finish(), relay::Status::failed);
  });
}

/// With two handles, a large table grows after a handle's turn.
TEST_F(RefusedMemory, InAThreadHandle) {
  expect_loss_of_rank_0([&](relay::Updates& updates) {
    relay::HashMap<Word, Word> map{updates};
    if (self == 0) {
      map.local().reserve(1'000'000);
      const relay::ThreadHandle other{map};
      relay::ThreadHandle handle{map};
      limit_memory();
      for (Word key = 0; key < 100'000'000 && !updates.failure(); ++key) {
        if (map.owner(key) == 0) handle.add(key, 1);
      }
    }
    EXPECT_EQ(updates.finish(), relay::Status::failed);
  });
}

/// As in the manual's programs, nothing here catches the refusal.
class UncaughtRefusal : public RefusedMemory {
 protected:
  void expect_only_rank_0_to_be_lost(const std::optional<relay::Failure>& failure) {
    ASSERT_EQ(failure.has_value(), self == 0);
    if (!failure) return;
    EXPECT_EQ(failure->reason, relay::Reason::excluded);
    EXPECT_THAT(failure->message, testing::HasSubstr("too little memory"));
  }
};

TEST_F(UncaughtRefusal, OfATableThatGrowsIsReturnedAsALoss) {
  expect_only_rank_0_to_be_lost(job.run_with_recovery([&](relay::Job& now) {
    relay::Updates updates{now};
    relay::HashMap<Word, Word> map{updates};
    if (self == 0) {
      limit_memory();
      for (Word key = 0; key < 100'000'000; ++key) {
        if (map.owner(key) == 0) map.add(key, 1);
      }
    }
    return updates.finish();
  }));
}

TEST_F(UncaughtRefusal, InACommitIsReturnedAsALoss) {
  relay::Checkpoints checkpoints;
  const auto failure = job.run_with_recovery([&](relay::Job& now) {
    const auto add = [&](Word& sum, Word amount) {
      if (sum > 0 && self == 0) throw std::bad_alloc{};
      sum += amount;
    };
    relay::Updates updates{now};
    relay::Array<Word, decltype(add)> sums{updates, static_cast<Word>(ranks), {}, add};
    relay::State state{checkpoints, updates};
    const relay::Status status = state.run(2, [&](Word /*phase*/) {
      for (int index = now.rank(); index < ranks; index += now.size()) sums.update(index, 1);
    });
    if (status == relay::Status::failed) return status;
    EXPECT_THAT(sums.local().values(), testing::Each(2));
    return updates.finish();
  });
  expect_only_rank_0_to_be_lost(failure);
}

TEST_F(UncaughtRefusal, BetweenEpochsPassesThroughAndLeavesTheJobSound) {
  const auto refused = [](relay::Job& /*now*/) -> relay::Status { throw std::bad_alloc{}; };
  EXPECT_THROW(static_cast<void>(job.run_with_recovery(refused)), std::bad_alloc);
  EXPECT_EQ(relay::Collectives{job}.barrier(), relay::Status::done);
}

}  // namespace
}  // namespace cluster
