#include "agent/paced_calls.hpp"

#include <gtest/gtest.h>

#include <set>

namespace relay {
namespace {

constexpr int agent_count = 200;

std::vector<AgentAddress> directory() {
  std::vector<AgentAddress> agents(agent_count);
  for (int agent = 0; agent < agent_count; ++agent) agents[agent].id = agent;
  return agents;
}

struct Dialling {
  std::optional<std::vector<AgentId>> step() {
    return calls.step([&](const AgentAddress& agent) { called.push_back(agent.id); },
                      [&](AgentId peer) { return connected.contains(peer); }, now);
  }

  AgentId self = 0;
  PacedCalls calls{directory(), self};
  std::vector<AgentId> called;
  std::set<AgentId> connected;
  Time now = Time{} + 1h;
};

TEST(PacedCalls, NobodyIsCalledByMoreThanAWindowAtFirst) {
  std::vector<int> callers(agent_count);
  for (AgentId self = 0; self < agent_count; ++self) {
    Dialling dialling{self};
    EXPECT_FALSE(dialling.step());
    for (const AgentId peer : dialling.called) ++callers[peer];
  }
  EXPECT_EQ(callers, std::vector<int>(agent_count, PacedCalls::window));
}

TEST(PacedCalls, EachCallThatOpensMakesRoomForOne) {
  Dialling dialling;
  dialling.step();
  dialling.step();
  EXPECT_EQ(dialling.called.size(), PacedCalls::window);
  dialling.connected = {dialling.called[3], dialling.called[7]};
  dialling.step();
  EXPECT_EQ(dialling.called.size(), PacedCalls::window + 2);
}

TEST(PacedCalls, DeadPeersHoldNobodyBackAndAreReportedUntilTheyAnswer) {
  Dialling dialling;
  std::optional<std::vector<AgentId>> unreached;
  while (!(unreached = dialling.step())) {
    ASSERT_NE(dialling.calls.deadline(), never);
    dialling.now = dialling.calls.deadline();
  }
  EXPECT_EQ(dialling.called.size(), agent_count - 1);
  EXPECT_EQ(unreached, dialling.called);
  EXPECT_FALSE(dialling.step());

  dialling.connected.insert(dialling.called.begin() + 1, dialling.called.end());
  EXPECT_FALSE(dialling.step());
  dialling.now = dialling.calls.deadline();
  EXPECT_EQ(dialling.step(), std::vector{dialling.called.front()});
  dialling.connected.insert(dialling.called.front());
  EXPECT_EQ(dialling.step(), std::vector<AgentId>{});
}

}  // namespace
}  // namespace relay
