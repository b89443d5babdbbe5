// Processes whose containers differ all fail with `misuse`, whichever rank is the odd one.
#include <gmock/gmock.h>

#include <deque>
#include <optional>
#include <thread>

#include "updates_fixture.hpp"

namespace cluster {
namespace {

using relay::Rank;
using relay::Updates;
using Word = std::uint64_t;

class DifferingContainers : public UpdatesScenario {
 protected:
  /// Calls run(updates, is_odd), with the root of the endgame's tree, an inner rank and a leaf as
  /// the odd one in turn.
  void for_each_odd_rank(auto run) {
    for (const Rank odd : {0, job.size() / 2, job.size() - 1}) {
      Updates fresh{job};
      run(fresh, job.rank() == odd);
      job = job.regroup();
    }
  }

  /// One process runs `odd` and the others `usual`. Each makes containers and ends a phase.
  void compare(auto odd, auto usual) {
    for_each_odd_rank([&](Updates& fresh, bool is_odd) { is_odd ? odd(fresh) : usual(fresh); });
  }

  static void expect_misuse(Updates& fresh, const char* advice = "in the same order") {
    ASSERT_EQ(fresh.finish(), relay::Status::failed);
    EXPECT_EQ(fresh.failure()->reason, relay::Reason::misuse);
    EXPECT_THAT(fresh.failure()->message, testing::HasSubstr(advice));
  }

  /// Makes a container with these arguments after the first, and ends a phase.
  template <typename Container>
  static auto with(auto... arguments) {
    return [=](Updates& fresh) {
      const Container container{fresh, arguments...};
      expect_misuse(fresh);
    };
  }

  static constexpr auto ignore = [](auto /*item*/, Rank /*from*/) {};
};

TEST_F(DifferingContainers, InOrderApplyNothing) {
  for_each_odd_rank([&](Updates& fresh, bool is_odd) {
    std::optional<relay::Array<double>> real;
    if (is_odd) real.emplace(fresh, ranks);
    relay::Array<Word> whole{fresh, ranks};
    if (!is_odd) real.emplace(fresh, ranks);
    for (Word index = 0; index < ranks; ++index) real->add(index, 2.5);
    expect_misuse(fresh);
    EXPECT_THAT(whole.local().values(), testing::Each(0));
  });
}

TEST_F(DifferingContainers, InTheOrderOfLikeOnesApplyNothing) {
  for_each_odd_rank([&](Updates& fresh, bool is_odd) {
    std::optional<relay::Array<Word>> added_to;
    if (is_odd) added_to.emplace(fresh, ranks);
    relay::Array<Word> other{fresh, ranks, with_label(1)};
    if (!is_odd) added_to.emplace(fresh, ranks);
    for (Word index = 0; index < ranks; ++index) added_to->add(index, 1);
    expect_misuse(fresh);
    EXPECT_THAT(other.local().values(), testing::Each(0));
  });
}

TEST_F(DifferingContainers, InNeitherTypesNorLabelAreRefused) {
  const auto expect_only_one = [&]<typename Container>(std::type_identity<Container>,
                                                       auto... arguments) {
    std::optional<Container> first{std::in_place, updates, arguments...};
    const Container labelled{updates, arguments..., with_label(1)};
    for (const Word label : {0, 1, 0}) {
      const auto make_twin = [&] {
        const Container twin{updates, arguments..., with_label(label)};
      };
      EXPECT_THAT(make_twin, testing::ThrowsMessage<relay::MisuseError>(
                                 testing::HasSubstr("a label of its own")));
    }
    first.reset();
    first.emplace(updates, arguments...);
    finish();
  };
  expect_only_one(std::type_identity<relay::Array<Word>>{}, ranks);
  expect_only_one(std::type_identity<relay::HashMap<Word, Word>>{});
  expect_only_one(std::type_identity<relay::Mailbox<Word>>{}, ignore);
  expect_only_one(std::type_identity<relay::ByteMailbox>{}, Word{100}, ignore);
}

TEST_F(DifferingContainers, InKindOrType) {
  compare(with<relay::HashMap<Word, Word>>(), with<relay::Array<Word>>(ranks));
  compare(with<relay::HashMap<Word, Word, KeepLargest>>(), with<relay::HashMap<Word, Word>>());
  compare(with<relay::Mailbox<double>>(ignore), with<relay::Mailbox<Word>>(ignore));
}

TEST_F(DifferingContainers, InSize) {
  compare(with<relay::Array<Word>>(ranks), with<relay::Array<Word>>(2 * ranks));
  compare(with<relay::ByteMailbox>(Word{100}, ignore), with<relay::ByteMailbox>(Word{200}, ignore));
}

TEST_F(DifferingContainers, InTheSourceOfAGather) {
  for_each_odd_rank([&](Updates& fresh, bool is_odd) {
    const relay::Array<Word> first{fresh, ranks};
    const relay::Array<Word> second{fresh, ranks, with_label(1)};
    const relay::Gather gather{fresh, is_odd ? first : second};
    expect_misuse(fresh);
  });
}

// Those with more wait in a constructor, and those with fewer for room to send to them.
TEST_F(DifferingContainers, InNumber) {
  for (const bool odd_has_more : {true, false}) {
    for_each_odd_rank([&](Updates& fresh, bool is_odd) {
      std::deque<relay::Array<Word>> arrays;
      arrays.emplace_back(fresh, ranks, tight);
      ASSERT_EQ(fresh.finish(), relay::Status::done);
      arrays.emplace_back(fresh, ranks, with_label(1, tight));
      if (is_odd == odd_has_more) arrays.emplace_back(fresh, ranks, with_label(2, tight));
      for (Word step = 0; step < 10'000; ++step) arrays.front().add(step % ranks, 1);
      expect_misuse(fresh, "different numbers of containers");
    });
  }
}

TEST_F(DifferingContainers, InNumberAfterOthersHaveComeAndGone) {
  for (const bool odd_has_more : {true, false}) {
    for_each_odd_rank([&](Updates& fresh, bool is_odd) {
      relay::Array<Word> kept{fresh, ranks, tight};
      for (int count = 0; count < 6; ++count)
        (void)relay::Array<Word>{fresh, ranks, with_label(1, tight)};
      std::optional<relay::Array<Word>> extra;
      if (is_odd == odd_has_more) extra.emplace(fresh, ranks, with_label(1, tight));
      for (Word step = 0; step < 10'000; ++step) kept.add(step % ranks, 1);
      expect_misuse(fresh, "different numbers of containers");
    });
  }
}

TEST_F(DifferingContainers, AfterOneProcessHasDestroyedOneNobodyIsDone) {
  for_each_odd_rank([&](Updates& fresh, bool is_odd) {
    const relay::Array<Word> kept{fresh, ranks};
    std::optional<relay::Array<Word>> dropped{std::in_place, fresh, ranks, with_label(1)};
    ASSERT_EQ(fresh.finish(), relay::Status::done);
    if (is_odd) dropped.reset();
    // The others have the time to miss its links.
    if (is_odd) std::this_thread::sleep_for(std::chrono::seconds{1});
    expect_misuse(fresh, "different numbers of containers");
  });
}

TEST_F(DifferingContainers, OnlyInHandlersOrInWhenOneIsDestroyedIsNoMisuse) {
  Word handled = 0;
  std::optional<relay::Mailbox<Word>> mailbox;
  if (self == 0) mailbox.emplace(updates, [&](Word item, Rank /*from*/) { handled += item; });
  if (self != 0) mailbox.emplace(updates, ignore);
  for (int phase = 0; phase < 3; ++phase) {
    // More than the tree's links could hold, if each gave notice on the mailbox.
    for (int count = 0; count < 20; ++count) (void)relay::Array<Word>{updates, ranks};
    std::optional<relay::Array<Word>> old{std::in_place, updates, ranks};
    if (self == 0) old.reset();
    const relay::Array<Word> fresh{updates, ranks, with_label(1)};
    old.reset();
    mailbox->send(0, 1);
    finish();
  }
  EXPECT_EQ(handled, self == 0 ? 3 * ranks : 0);
}

}  // namespace
}  // namespace cluster
