// Hosts that only look slow, and how many slow ones may leave.
#include "membership/slow_hosts.hpp"

#include <gtest/gtest.h>

#include "agent_among_peers.hpp"
#include "membership/pace_monitor.hpp"

namespace relay::test {
namespace {

constexpr Pace::Path busy_path_to(AgentId agent) {
  return {agent, 990};
}

Pace easy_pace() {
  return {
      .processes = 1, .elapsed_us = 1000, .busy_us = 100, .processor_us = 100, .delivered = 100};
}

TEST(SlowHosts, TheOnlySenderIsNotNamedForItsBusyLink) {
  std::map<AgentId, Pace> paces{
      {1, easy_pace()}, {2, easy_pace()}, {3, easy_pace()}, {4, easy_pace()}};
  paces[1].paths = {busy_path_to(2), busy_path_to(3), busy_path_to(4)};
  paces[1].pushed = 400;
  EXPECT_TRUE(find_slow_hosts(paces).empty());
  for (auto& [agent, pace] : paces) pace.pushed = 100;
  EXPECT_EQ(find_slow_hosts(paces).size(), 1U);
}

TEST(SlowHosts, ASlowLinkIsComparedWithThePathsThatDoNotCrossIt) {
  std::map<AgentId, Pace> paces{{1, easy_pace()}, {2, easy_pace()}, {3, easy_pace()}};
  paces[1].paths = {{3, 700}, {2, 400}};
  paces[2].paths = {{3, 700}, {1, 400}};
  paces[3].paths = {busy_path_to(1), busy_path_to(2)};
  const std::vector<SlowHost> slow = find_slow_hosts(paces);
  ASSERT_EQ(slow.size(), 1U);
  EXPECT_EQ(slow.front().agent, 3U);
  paces[1].paths = {{3, 700}, {2, 700}};
  paces[2].paths = {{3, 700}, {1, 700}};
  EXPECT_TRUE(find_slow_hosts(paces).empty());
}

/// Of eight hosts. Host 1 speaks last in each round.
class Rounds : public testing::Test {
 protected:
  struct Link {
    std::uint32_t busy_permille = 0;
    std::uint64_t bytes = 0;
  };
  static constexpr Link calm{600, 1000};
  static constexpr Link waiting{30, 80};

  /// The first so many hosts have the `odd` link. Returns how many are named.
  std::size_t run(int rounds, Link odd, Link usual, AgentId odd_hosts = 1) {
    std::size_t named = 0;
    for (int round = 0; round < rounds; ++round, now_ += Pace::interval) {
      for (AgentId agent = hosts; agent > 0; --agent) {
        const Link link = agent <= odd_hosts ? odd : usual;
        Pace pace = easy_pace();
        pace.carried_bytes = link.bytes;
        for (AgentId to = 1; to <= hosts; ++to) {
          if (to != agent) pace.paths.push_back({to, link.busy_permille});
        }
        named += monitor_.hear_host(agent, pace, hosts, now_).size();
      }
    }
    return named;
  }

 private:
  static constexpr AgentId hosts = 8;

  PaceMonitor monitor_;
  Time now_{};
};

TEST_F(Rounds, ASlowLinkIsNamedWhileTheOthersAreStillBusy) {
  EXPECT_EQ(run(4, {1000, 150}, {950, 1000}), 1U);
}

TEST_F(Rounds, AndOnceTheyWaitForIt) {
  EXPECT_EQ(run(2, calm, calm) + run(4, {1000, 150}, waiting), 1U);
}

TEST_F(Rounds, ALinkThatCatchesUpAtFullSpeedIsNot) {
  EXPECT_EQ(run(2, calm, calm) + run(10, {1000, 950}, waiting), 0U);
  EXPECT_EQ(run(10, {1000, 450}, waiting), 0U) << "in one direction";
}

TEST_F(Rounds, TheOnsetOfACutAndItsEndDoNotAddUp) {
  const auto run_part_rounds = [this] { return run(2, {1000, 150}, calm); };
  EXPECT_EQ(run_part_rounds() + run(1, {1000, 0}, calm) + run_part_rounds() + run(5, calm, calm),
            0U);
}

TEST_F(Rounds, SeveralThatAreSlowAtOnceMustStaySoForLonger) {
  EXPECT_EQ(run(8, {1000, 150}, calm, /*odd_hosts=*/3), 0U);
  EXPECT_EQ(run(3, {1000, 150}, calm, /*odd_hosts=*/3), 3U);
}

TEST_F(AgentAmongPeers, SlowHostsAndThoseWithNoticeTogetherLeaveHalfOfTheProcesses) {
  Pace slow = easy_pace();
  slow.busy_us = slow.elapsed_us;
  say(1, Report{.version = 1, .has_notice = true});
  for (int round = 0; round < 8; ++round) {
    core.hear(process, easy_pace(), now);
    for (const int agent : {1, 2, 3}) say(agent, agent == 1 ? easy_pace() : slow);
    run_for(Pace::interval);
  }
  EXPECT_EQ(out[2]->all<TooSlow>().size() + out[3]->all<TooSlow>().size(), 1U);
}

}  // namespace
}  // namespace relay::test
