// Hosts that only look slow, and how many slow ones may leave.
#include "membership/slow_hosts.hpp"

#include <gtest/gtest.h>

#include "agent_among_peers.hpp"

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
