// In a job so wide that its watches hesitate, a short cut still fails nothing.
#include <gtest/gtest.h>

#include "../membership/jobs.hpp"
#include "../sockets.hpp"
#include "job/mesh.hpp"
#include "link/reception.hpp"

namespace relay {
namespace {

constexpr Duration timeout = 30s;
constexpr Duration short_cut = 24s;

/// Rank 0 of 257 on as many nodes. Only its successors can be reached, and they answer no ping.
struct WideJob {
  explicit WideJob(std::optional<Duration> pause_limit = {})
      : switchboard(Secret{"sesame"}, {.timeout = timeout, .pause_limit = pause_limit}) {
    heal();
    EXPECT_TRUE(run_until([&] { return mesh.is_established(); }));
  }

  /// The same port at another address is one that no other test can be given.
  Roster roster() const {
    Roster roster = test::spread_roster(257);
    for (Member& member : roster.members) {
      member.ip = "127.0.0.2";
      member.port = holder.own_address().port();
    }
    const Generation draft{roster, 0, [] {}};
    for (const Rank rank : Overlay{draft.shape, 0}.successors()) {
      roster.members[rank].ip = "127.0.0.3";
    }
    return roster;
  }

  /// As by a firewall that resets them and refuses new ones. The control connections only idle.
  void cut_watches() {
    reception.reset();
    watches.clear();
  }

  void heal() {
    const auto address = os::Address::parse("127.0.0.3", holder.own_address().port());
    reception.emplace(switchboard.poller, os::Socket::listen(*address).value(), switchboard.secret,
                      test::callees_of_all(257));
  }

  /// The mesh's time stands still meanwhile.
  template <typename Condition>
  [[nodiscard]] bool run_until(Condition condition) {
    return test::eventually(switchboard.poller, [&] {
      attendance.last_call = now;
      mesh.step(now);
      for (Caller& caller : reception ? reception->step(now) : std::vector<Caller>{}) {
        const Hello hello = std::get<Hello>(wire::decode<Message>(caller.introduction).value());
        tell(*caller.channel, Accepted{});
        (hello.purpose == Purpose::watch ? watches : controls).push_back(std::move(caller.channel));
      }
      return condition();
    });
  }

  /// An unacknowledged ping would put the path in doubt by itself.
  bool are_pings_acknowledged() {
    return std::ranges::all_of(mesh.lookout().peers(), [&](auto& entry) {
      return !entry.second.control || entry.second.control->has_heard_since(Time{}, now);
    });
  }

  bool is_alarmed_within(Duration span) {
    const Time end = now + span;
    const auto is_alarmed = [&] { return mesh.membership().is_alarmed(); };
    EXPECT_TRUE(run_until(
        [&] { return is_alarmed() || (are_pings_acknowledged() && (now += 100ms) >= end); }));
    return is_alarmed();
  }

  Time now = Time{} + 1h;
  os::Socket holder = test::listen_on_loopback();
  Switchboard switchboard;
  std::optional<Reception> reception;
  std::vector<std::unique_ptr<Channel>> watches;
  std::vector<std::unique_ptr<Channel>> controls;
  Generation generation{roster(), 0, [] {}};
  Attendance attendance;
  Mesh mesh{switchboard, generation, attendance, {}, now};
};

TEST(Hesitation, AWatchThatIsResetGetsTheWholeTimeout) {
  WideJob job;
  ASSERT_FALSE(job.is_alarmed_within(timeout / 2 - 2s));
  job.cut_watches();
  EXPECT_FALSE(job.is_alarmed_within(short_cut));
  EXPECT_TRUE(job.is_alarmed_within(timeout - short_cut + 2s));
}

TEST(Hesitation, ASilentHostGetsTheTimeoutAndNotThePauseLimit) {
  WideJob job{/*pause_limit=*/10s};
  job.cut_watches();
  EXPECT_FALSE(job.is_alarmed_within(short_cut));
}

TEST(Hesitation, ThePauseLimitStillStrikesWhereTheHostAnswers) {
  WideJob job{/*pause_limit=*/10s};
  EXPECT_TRUE(job.is_alarmed_within(short_cut));
}

TEST(Hesitation, ShortCutsThatOverlapDoNotAddUp) {
  WideJob job;
  job.cut_watches();
  ASSERT_FALSE(job.is_alarmed_within(timeout / 2 + 2s));

  // A scout has just found this one cut off too, and now a conveyor needs it.
  auto& peers = job.mesh.lookout().peers();
  const auto scouted =
      std::ranges::find_if(peers, [](auto& entry) { return entry.second.is_scouted; });
  ASSERT_NE(scouted, peers.end());
  job.mesh.membership().witness().note_own_watch(scouted->first);
  job.mesh.lookout().watch(scouted->first, job.now);
  job.heal();
  EXPECT_FALSE(job.is_alarmed_within(short_cut));
  EXPECT_TRUE(job.is_alarmed_within(timeout - short_cut + 2s));
}

}  // namespace
}  // namespace relay
