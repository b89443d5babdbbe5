// A pause fills no overflow memory, and a circle of handlers still gets all of its cap and no more.
#include <gmock/gmock.h>
#include <unistd.h>

#include <chrono>
#include <csignal>
#include <thread>

#include "board.hpp"
#include "updates_fixture.hpp"

namespace cluster {
namespace {

using namespace std::chrono_literals;
using relay::Rank;
using Word = std::uint64_t;

class OverflowStop : public UpdatesScenario {
 protected:
  static constexpr Word cap_items = 1 << 16;
  static inline const relay::UpdateOptions capped{.conveyor = tiny_buffers,
                                                  .overflow_bytes = cap_items * 16};

  /// Rank 1 feeds rank 2, whose handler sends copies to rank 3, and that passes them on to `last`.
  /// That one is stopped until the handlers are, three times.
  void send_through_pauses_of(Rank last, Word items, Word copies,
                              const relay::UpdateOptions& options) {
    relay::Collectives all{job};
    const pid_t process = all.broadcast(::getpid(), last).value();
    Milestone ready{job};
    const Board board{job, 1};
    Counter& passed_on = board.counters()[0];
    Word received = 0;
    relay::Mailbox<Word> post{updates,
                              [&](Word item, Rank /*from*/) {
                                if (job.rank() == last) return static_cast<void>(++received);
                                if (self == 3) post.send(last, item);
                                for (Word copy = 0; self == 2 && copy < copies; ++copy)
                                  post.send(3, item);
                                ++passed_on;
                              },
                              options};
    for (ready.reach(); !ready.is_reached_by_all();) updates.progress();
    std::jthread pauser{[&] {
      for (Word pause = 0; self == 1 && pause < 3; ++pause) {
        while (passed_on < pause * items * copies / 3 && !job.failure())
          std::this_thread::sleep_for(1ms);
        ::kill(process, SIGSTOP);
        for (Word seen = -1; std::exchange(seen, passed_on.load()) != passed_on;) {
          std::this_thread::sleep_for(500ms);
        }
        ::kill(process, SIGCONT);
      }
    }};
    for (Word item = 0; self == 1 && item < items; ++item) post.send(2, item);
    finish();
    // Nobody may exit while it can still get a signal.
    pauser.join();
    EXPECT_EQ(all.barrier(), relay::Status::done);
    EXPECT_EQ(received, job.rank() == last ? items * copies : 0);
  }

  /// Ranks 1 and 2 each answer that many of the other's items with two.
  /// The others only poll, so no wait is certain.
  relay::Status grow_a_circle(Word items) {
    Milestone end{job};
    Word sent = 0;
    relay::Mailbox<Word> post{updates,
                              [&](Word item, Rank from) {
                                if (++sent > items) return end.reach();
                                post.send(from, item);
                                post.send(from, item);
                              },
                              capped};
    if (self == 1) post.send(2, 0);
    while (!end.is_reached_by_any() && !updates.failure()) updates.progress();
    return updates.finish();
  }
};

TEST_F(OverflowStop, APauseOnlyDelaysUnderACap) {
  for (const Rank paused : {4, 0}) send_through_pauses_of(paused, 2 * cap_items, 3, capped);
}

TEST_F(OverflowStop, ACircleMayFillNearlyAllOfItsCap) {
  EXPECT_EQ(grow_a_circle(cap_items * 9 / 10), relay::Status::done);
}

TEST_F(OverflowStop, ACircleThatOutgrowsItsCapFailsAndDoesNotHang) {
  ASSERT_EQ(grow_a_circle(cap_items * 10), relay::Status::failed);
  EXPECT_EQ(updates.failure().value().reason, relay::Reason::overflow);
  expect_recovery(ranks);
}

TEST_F(OverflowStop, AHandlerThatSendsToItsOwnProcessWaitsForNoBystander) {
  constexpr Word items = cap_items * 9 / 10;
  Milestone end{job};
  Word handled = 0;
  relay::Mailbox<Word> post{updates,
                            [&](Word item, Rank from) {
                              if (++handled > items) return end.reach();
                              post.send(from, item);
                              post.send(from, item);
                            },
                            capped};
  if (self == 1) post.send(1, 0);
  while (!end.is_reached_by_any() && !job.failure()) {
    self == 1 ? updates.progress() : std::this_thread::sleep_for(1ms);
  }
  finish();
  EXPECT_EQ(handled, self == 1 ? 2 * items + 1 : 0);
}

}  // namespace
}  // namespace cluster
