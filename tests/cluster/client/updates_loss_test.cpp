// A process is killed in the middle of a phase, while every kind of container is under load.
#include <gmock/gmock.h>

#include <csignal>

#include "updates_fixture.hpp"

namespace cluster {
namespace {

using relay::Rank;
using Word = std::uint64_t;

class UpdatesLoss : public UpdatesScenario {
 protected:
  static constexpr Rank victim = 1;

  /// Repeats send(step) until the phase fails, and then some more, which must not hang.
  void send_until_the_loss(auto send, Word victims_steps = 20'000) {
    Word step = 0;
    for (; !updates.failure(); ++step) {
      if (job.rank() == victim && step == victims_steps) std::raise(SIGKILL);
      send(step);
    }
    for (const Word last = step + victims_steps; step < last; ++step) send(step);
    expect_loss();
  }

  void expect_loss() {
    for (int phase = 0; phase < 2; ++phase) {
      ASSERT_EQ(updates.finish(), relay::Status::failed);
      EXPECT_EQ(updates.failure()->reason, relay::Reason::lost);
      EXPECT_THAT(updates.failure()->lost, testing::ElementsAre(victim));
    }
  }

  void TearDown() override { expect_recovery(ranks - 1); }
};

TEST_F(UpdatesLoss, Array) {
  relay::Array<Word> array{updates, 1000, tight};
  send_until_the_loss([&](Word step) { array.add(step % 1000, 1); });
}

TEST_F(UpdatesLoss, HashMap) {
  relay::HashMap<Word, Word> map{updates};
  send_until_the_loss([&](Word step) { map.add(step, 1); }, 500'000);
}

TEST_F(UpdatesLoss, Lists) {
  relay::Lists<Word> lists{updates, 100, tight};
  send_until_the_loss([&](Word step) { lists.append(step % 100, step); });
}

TEST_F(UpdatesLoss, CombinerThatAbsorbsEverything) {
  relay::Array<Word, relay::Combining<relay::Add>> array{updates, 4};
  send_until_the_loss([&](Word step) { array.add(step % 4, 1); }, 1'000'000);
}

TEST_F(UpdatesLoss, Gather) {
  relay::Array<Word> array{updates, 1000};
  relay::Gather gather{updates, array, tight};
  send_until_the_loss([&](Word step) { gather.ask(step % 1000); });
  EXPECT_THROW((void)gather.take_answers(), relay::MisuseError);
}

TEST_F(UpdatesLoss, LargeItems) {
  const auto item = labelled_bytes(50'000, 1);
  const auto check = [&](std::span<const std::byte> arrived, Rank /*from*/) {
    EXPECT_TRUE(std::ranges::equal(arrived, item));
  };
  relay::ByteMailbox mailbox{
      updates, item.size(), check, {.conveyor = tiny_buffers, .assembly_bytes = 0}};
  send_until_the_loss([&](Word step) { mailbox.send(static_cast<Rank>(step % ranks), item); }, 10);
}

TEST_F(UpdatesLoss, EndlessWalkDuringTheFinish) {
  Word handled = 0;
  relay::Mailbox<Word> walk{updates,
                            [&](Word step, Rank /*from*/) {
                              if (job.rank() == victim && ++handled == 5000) std::raise(SIGKILL);
                              walk.send(static_cast<Rank>(step % ranks), step + 1);
                            },
                            tight};
  for (Word start = 0; start < 200; ++start) walk.send(next_rank(), start);
  expect_loss();
}

}  // namespace
}  // namespace cluster
