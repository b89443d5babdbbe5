// The collectives against serial answers, with calls that differ, and through a loss.
#include <gmock/gmock.h>

#include <array>
#include <chrono>
#include <cmath>
#include <csignal>
#include <functional>
#include <numeric>
#include <string>
#include <thread>

#include "board.hpp"
#include "updates_fixture.hpp"

namespace cluster {
namespace {

using relay::Status;
using testing::HasSubstr;
using Word = std::uint64_t;
using Words = std::vector<Word>;

static_assert(!relay::CollectiveValue<std::string_view> && !relay::CollectiveValue<std::span<int>>);
static_assert(!relay::KeyType<std::string_view> && !relay::Item<std::span<const int>>);
static_assert(!relay::Item<std::array<std::optional<std::string_view>, 2>>);

class Collectives : public UpdatesScenario {
 protected:
  void expect_failure(relay::Reason reason, const std::string& words) {
    ASSERT_TRUE(all.failure());
    EXPECT_EQ(all.failure()->reason, reason);
    EXPECT_THAT(all.failure()->message, HasSubstr(words));
    EXPECT_EQ(all.barrier(), Status::failed);
    expect_recovery(ranks);
  }

  relay::Collectives all{job, tiny_buffers};
};

/// Composing these is associative, but not commutative.
struct Line {
  Word slope;
  Word offset;

  bool operator==(const Line&) const = default;
};

void compose(Line& line, const Line& next) {
  line = {line.slope * next.slope, line.offset * next.slope + next.offset};
}

TEST_F(Collectives, AgreeWithSerialAnswers) {
  Line composed{3, 0};
  for (Word rank = 1; rank < ranks; ++rank) compose(composed, {2 * rank + 3, rank});
  EXPECT_EQ(all.all_reduce(Line{2 * self + 3, self}, compose), composed);

  for (Word round = 0; round < 5; ++round) {
    const Word own = self + round;
    Words values(ranks);
    std::iota(values.begin(), values.end(), round);
    const Word total = std::reduce(values.begin(), values.end());
    const Word below = std::reduce(values.begin(), values.begin() + job.rank());
    EXPECT_EQ(all.all_reduce(own), total);
    EXPECT_EQ(all.all_reduce(own, relay::Min{}), round);
    EXPECT_EQ(all.all_reduce(Words{own, 99 - self}, relay::Max{}), (Words{values.back(), 99}));
    EXPECT_EQ(all.all_reduce(Words{}), Words{});
    EXPECT_EQ(all.prefix_sum(own), below);
    EXPECT_EQ(all.prefix_sum(Words{1, own}), (Words{self, below}));
    EXPECT_EQ(all.all_gather(own), values);
    EXPECT_EQ(all.gather(own), self == 0 ? values : Words{});

    std::vector<std::string> texts;
    for (Word rank = 0; rank < ranks; ++rank) texts.emplace_back(rank * round * 4, 'a' + rank);
    EXPECT_EQ(all.all_gather(texts[self]), texts);
    const auto root = static_cast<relay::Rank>(round * 17 % ranks);
    EXPECT_EQ(all.broadcast(own, root), values[root]);
    EXPECT_EQ(all.broadcast(texts[self], root), texts[root]);
  }
  EXPECT_THROW((void)all.broadcast(1, job.size()), relay::MisuseError);
  EXPECT_EQ(all.barrier(), Status::done);
}

TEST_F(Collectives, ANaNInAnyRankHidesNoOtherValue) {
  using Pair = std::array<double, 2>;
  for (Word absent = 0; absent < ranks; ++absent) {
    const double own = self == absent ? NAN : static_cast<double>(self);
    const auto greatest = static_cast<double>(ranks - (absent == ranks - 1 ? 2 : 1));
    EXPECT_EQ(all.all_reduce(own, relay::Max{}), greatest);
    EXPECT_EQ(all.all_reduce(std::vector{-own}, relay::Min{}), std::vector{-greatest});
    EXPECT_EQ(all.all_reduce(Pair{own, 1}, relay::Max{}), (Pair{greatest, 1}));
    // Two more, of which each has a number where the other has none.
    Pair pair{self == (absent + 2) % ranks ? 5.0 : 9.0, 0};
    if (self == (absent + 3) % ranks) pair = {1, NAN};
    if (self == (absent + 4) % ranks) pair = {NAN, 0};
    EXPECT_EQ(all.all_reduce(pair, relay::Min{}), (Pair{5, 0}));
  }
  EXPECT_TRUE(std::isnan(all.all_reduce(NAN, relay::Min{}).value()));
  EXPECT_TRUE(std::signbit(all.all_reduce(self == 1 ? -0.0 : 0.0, relay::Min{}).value()));
  EXPECT_FALSE(std::signbit(all.all_reduce(self == 1 ? 0.0 : -0.0, relay::Max{}).value()));
}

TEST_F(Collectives, CombineStringsWhole) {
  std::vector<std::string> texts;
  for (Word rank = 0; rank < ranks; ++rank) texts.push_back(std::to_string((rank + 3) * 47 % 131));
  EXPECT_EQ(all.all_reduce(texts[self], relay::Min{}), std::ranges::min(texts));
  EXPECT_EQ(all.all_reduce(texts[self], relay::Max{}), std::ranges::max(texts));
  EXPECT_EQ(all.all_reduce(self == ranks - 1 ? "" : texts[self], relay::Min{}), "");
  const auto joined = [&](relay::Rank end) {
    return std::accumulate(texts.begin(), texts.begin() + end, std::string{});
  };
  EXPECT_EQ(all.all_reduce(texts[self]), joined(job.size()));
  EXPECT_EQ(all.prefix_sum(texts[self]), joined(job.rank()));
}

TEST_F(Collectives, APrefixSumAddsOnlyWhatRanksGave) {
  struct Shortest {
    Word length;

    void operator+=(const Shortest& other) { length = std::min(length, other.length); }
  };
  EXPECT_EQ(all.prefix_sum(Shortest{100 - self}).value().length, self == 0 ? 0 : 101 - self);
}

TEST_F(Collectives, CarryValuesLargerThanTheBuffers) {
  const auto bytes_of = [](Word rank) { return labelled_bytes(100'003 + rank, rank); };
  EXPECT_TRUE(all.broadcast(bytes_of(self), job.size() - 1) == bytes_of(ranks - 1));
  const auto gathered = all.all_gather(bytes_of(self)).value();
  ASSERT_EQ(gathered.size(), ranks);
  for (Word rank = 0; rank < ranks; ++rank) EXPECT_TRUE(gathered[rank] == bytes_of(rank));
  EXPECT_TRUE(all.all_reduce(Words(10'000, 2)) == Words(10'000, 2 * ranks));
  EXPECT_TRUE(all.prefix_sum(Words(10'000, 2)) == Words(10'000, 2 * self));
}

TEST_F(Collectives, ABarrierAndAFinishWithoutContainersWaitForAll) {
  for (Word round = 0; round < 2 * ranks; ++round) {
    Milestone call{job};
    if (self == round / 2) std::this_thread::sleep_for(std::chrono::milliseconds{30});
    call.reach();
    EXPECT_EQ(round % 2 == 0 ? all.barrier() : updates.finish(), Status::done);
    EXPECT_TRUE(call.is_reached_by_all());
  }
}

TEST_F(Collectives, MayBeCalledInAPhase) {
  constexpr Word steps = 20'000;
  relay::Array<Word> counts{updates, 1, tight};
  for (Word step = 0; step < steps * self; ++step) counts.add(0, 1);
  const auto total = all.all_reduce(steps * self);
  finish();
  for (const Word count : counts.local().values()) EXPECT_EQ(total, count);
}

TEST_F(Collectives, DifferentCallsAreMisuse) {
  EXPECT_FALSE(self == 0 ? all.all_reduce(1).has_value() : all.barrier() == Status::done);
  expect_failure(relay::Reason::misuse, "called all_reduce, but rank");
}

TEST_F(Collectives, DifferentLengthsAreMisuse) {
  EXPECT_FALSE(all.all_reduce(Words(self == 2 ? 3 : 4)));
  expect_failure(relay::Reason::misuse, "another type, length, operation or root");
}

void keep_any(Word& bits, const Word& next) {
  bits |= next;
}

void keep_common(Word& bits, const Word& next) {
  bits &= next;
}

TEST_F(Collectives, DifferentOperationsAreMisuse) {
  relay::Job now = job;
  const auto expect_misuse = [&](const auto usual, const auto other) {
    {
      relay::Collectives fresh{now};
      EXPECT_TRUE(fresh.all_reduce(self, usual));
      ASSERT_FALSE(self == 2 ? fresh.all_reduce(self, other) : fresh.all_reduce(self, usual));
      EXPECT_EQ(fresh.failure().value().reason, relay::Reason::misuse);
    }
    now = now.regroup();
  };
  const auto any = [](Word& bits, const Word& next) { bits |= next; };
  const auto common = [](Word& bits, const Word& next) { bits &= next; };
  expect_misuse(relay::Min{}, relay::Max{});
  expect_misuse(KeepLargest{}, relay::Assign{});
  expect_misuse(any, common);
  expect_misuse(keep_any, keep_common);
  expect_misuse(std::function{any}, std::function{common});
  expect_misuse(std::function{keep_any}, std::function{keep_common});
  using Function = std::function<void(Word&, const Word&)>;
  expect_misuse(Function{+[](Word& bits, Word next) noexcept { bits |= next; }},
                Function{+[](Word& bits, Word next) noexcept { bits &= next; }});
  EXPECT_EQ(relay::Collectives{now}.barrier(), Status::done);
}

TEST_F(Collectives, DifferentRootsAreMisuse) {
  EXPECT_FALSE(all.broadcast(1, job.rank()));
  expect_failure(relay::Reason::misuse, "another type, length, operation or root");
}

TEST_F(Collectives, AFirstContainerInOneProcessIsMisuse) {
  std::optional<relay::Array<Word>> extra;
  if (self == 1) extra.emplace(updates, 1);
  ASSERT_EQ(updates.finish(), Status::failed);
  EXPECT_EQ(updates.failure()->reason, relay::Reason::misuse);
  expect_recovery(ranks);
}

TEST_F(Collectives, AnOperationThatThrowsFailsAll) {
  const auto reduce = [&] {
    return all.all_reduce(1, [](int&, const int&) { throw std::range_error{"too large"}; });
  };
  if (self == 0) {
    EXPECT_THROW(reduce(), std::range_error);
  } else {
    EXPECT_FALSE(reduce());
  }
  expect_failure(relay::Reason::aborted, "too large");
}

TEST_F(Collectives, OneInASecondThreadFailsTheJobAndThrowsNothing) {
  relay::Mailbox<int> in_a_call{updates, [&](int /*item*/, relay::Rank /*from*/) {
                                  const std::jthread second{[&] {
                                    EXPECT_FALSE(all.all_reduce(1));
                                    EXPECT_EQ(all.failure().value().reason, relay::Reason::misuse);
                                  }};
                                }};
  if (self == 0) in_a_call.send(0, 0);
  EXPECT_EQ(updates.finish(), Status::failed);
  EXPECT_EQ(all.barrier(), Status::failed);
  expect_failure(relay::Reason::misuse, "two threads at once");
}

TEST_F(Collectives, SurvivorsAgreeOnWhichCallALossFailed) {
  ASSERT_EQ(all.barrier(), Status::done);
  if (self == 0) {
    std::thread{[] {
      std::this_thread::sleep_for(std::chrono::milliseconds{100});
      (void)std::raise(SIGKILL);
    }}.detach();
  }
  Word calls = 0;
  while (const auto sum = all.all_reduce(calls)) ASSERT_EQ(sum, ranks * calls++);
  EXPECT_EQ(all.failure()->reason, relay::Reason::lost);
  EXPECT_THAT(all.failure()->lost, testing::ElementsAre(0));

  relay::Collectives survivors{job.regroup()};
  EXPECT_EQ(survivors.all_gather(calls), Words(ranks - 1, calls));
}

}  // namespace
}  // namespace cluster
