// A host's budget for calls, and its search for a third. No call is really made.
#include "job/host_path.hpp"

#include <gtest/gtest.h>

#include "job/switchboard.hpp"

namespace relay {
namespace {

using enum CallBudget::Prospect;

constexpr Duration timeout = 30s;
constexpr Time start = Time{} + 1h;
/// Agents are numbered from 1, rack by rack. This host is the first of the first.
constexpr int rack = 100;
constexpr AgentId far_host = rack + 1;

Roster roster_of(int hosts) {
  std::vector<Member> members;
  std::vector<AgentAddress> agents;
  for (Rank rank = 0; rank < hosts; ++rank) {
    const auto id = static_cast<AgentId>(rank) + 1;
    members.push_back({.incarnation = id, .launch_rank = rank, .node_key = id, .agent = id});
    agents.push_back({id});
  }
  return Roster::first(1, members, agents);
}

/// Two processes of one host.
class OneHost : public testing::Test {
 protected:
  OneHost() {
    const os::Descriptor memory = CallBoard::make_memory().value();
    for (Switchboard* const process : {&one, &other}) {
      process->board = CallBoard{memory};
      process->enter(roster, 0);
    }
  }

  /// Every third that it gets fails at once.
  const AgentAddress* seek(Switchboard& process, AgentId host, bool is_last_try = false) const {
    HostPath& path = process.path_to(host);
    const AgentAddress* const third =
        path.search({start, now, [](const AgentAddress&) { return false; }, is_last_try}, now);
    if (third != nullptr) path.note_failure(*third, now);
    return third;
  }

  /// By both processes in a timeout, for that many hosts. `delay` is that of the agents' answers.
  int count_thirds_tried(int hosts, std::optional<Duration> delay) {
    int count = 0;
    for (now = start; now < start + timeout; now += 100ms) {
      for (Switchboard* const process : {&one, &other}) {
        for (AgentId host = far_host; host < far_host + hosts; ++host) {
          if (delay && now >= start + *delay)
            process->path_to(host).note_answer(0, now - *delay, now);
          count += seek(*process, host) != nullptr ? 1 : 0;
        }
      }
    }
    return count;
  }

  const SharedRoster roster{roster_of(3 * rack)};
  Switchboard one{Secret{"sesame"}, {.timeout = timeout}};
  Switchboard other{Secret{"sesame"}, {.timeout = timeout}};
  Time now = start;
};

TEST_F(OneHost, ItsProcessesShareOneBudget) {
  int calls = 0;
  for (; now < start + timeout; now += 10ms) {
    for (Switchboard* const process : {&one, &other})
      calls += process->budget.pay(good, now, now) ? 1 : 0;
  }
  EXPECT_NEAR(calls, CallBudget::burst + 64, 2);
}

TEST_F(OneHost, CallsToSilentHostsLeaveSomeForThoseThatAnswer) {
  while (one.budget.pay(poor, now, now)) continue;
  EXPECT_TRUE(one.budget.pay(good, now, now));
}

TEST_F(OneHost, ACallThatGetsThroughEarnsTwo) {
  while (one.budget.pay(good, now, now)) continue;
  other.budget.reward();
  for (const bool is_left : {true, true, false}) EXPECT_EQ(one.budget.pay(good, now, now), is_left);
}

TEST_F(OneHost, EveryCallThatWaitsGetsItsTurn) {
  while (one.budget.pay(good, now, now)) continue;
  std::vector<Time> waiting_since(50, start);
  for (; now < start + timeout; now += 100ms) {
    for (Time& since : waiting_since) {
      if (one.budget.pay(good, since, now)) since = now;
    }
  }
  EXPECT_EQ(std::ranges::count(waiting_since, start), 0);
}

TEST_F(OneHost, ASplitCostsItFewCallsHoweverManyHostsAreBehindIt) {
  EXPECT_LE(count_thirds_tried(rack, std::nullopt), CallBudget::burst / 2 + 64);
}

TEST_F(OneHost, ItsProcessesMakeOneSearchAndTryAThirdASecond) {
  const int count = count_thirds_tried(1, 0s);
  EXPECT_GE(count, 30);
  EXPECT_LE(count, 30 + 2 * HostPath::first_thirds);
}

TEST_F(OneHost, AHostThatAnswersSlowlyIsSeldomCalledThroughThirds) {
  EXPECT_LE(count_thirds_tried(1, 3s), 6);
}

TEST_F(OneHost, TheSearchSoonLeavesTheTwoRacksThatAreParted) {
  // The order is random, and misses the third rack for so long once in a billion runs.
  for (AgentId host = far_host; host < far_host + rack; ++host) {
    bool is_found = false;
    for (int tries = 0; tries < 60 && !is_found; ++tries) {
      now += HostPath::shortest_gap;
      one.path_to(host).note_answer(0, now, now);
      is_found = seek(one, host, /*is_last_try=*/true)->id > 2 * rack;
    }
    EXPECT_TRUE(is_found);
  }
}

TEST_F(OneHost, ManyPairsShareTheLoadAmongTheThirds) {
  constexpr int hosts = 10;
  constexpr int searches = 1000;
  const SharedRoster few{roster_of(hosts)};
  std::map<AgentId, int> loads;
  for (int search = 0; search < searches; ++search) {
    Switchboard process{Secret{"sesame"}, {.timeout = timeout}};
    process.enter(few, 0);
    process.path_to(2).note_answer(0, now, now);
    ++loads[seek(process, 2)->id];
  }
  ASSERT_EQ(loads.size(), hosts - 2U);
  for (const auto& [third, load] : loads) {
    EXPECT_GT(third, 2U);
    EXPECT_LT(load, 2 * searches / (hosts - 2));
  }
}

TEST_F(OneHost, WhatOneProcessFindsServesTheOtherInTheNextGeneration) {
  constexpr AgentId third = 250;
  one.path_to(far_host).note_third(*one.thirds.find(third), now);
  const SharedRoster next{roster_of(3 * rack).after({})};
  other.enter(next, 0);
  EXPECT_EQ(other.path_to(far_host).leads(now, now).front().third, other.thirds.find(third));
}

TEST_F(OneHost, TheAgentsThirdAndOneThatLedElsewhereAreTriedFirst) {
  one.path_to(far_host).note_third(*one.thirds.find(250), now);
  HostPath& path = other.path_to(far_host + 1);
  path.note_answer(260, now, now);
  EXPECT_EQ(path.leads(now, now)[1].third, other.thirds.find(260));
  EXPECT_EQ(path.leads(now, now)[2].third, other.thirds.find(250));
}

TEST_F(OneHost, TheLastTryNeedsNoBudgetAndCountsNoEarlierFailure) {
  count_thirds_tried(rack, 0s);
  HostPath& path = one.path_to(far_host);
  const Time began = now;
  for (int tries = 0; tries < HostPath::first_thirds; ++tries) {
    EXPECT_FALSE(path.is_exhausted(began, now));
    now += HostPath::shortest_gap;
    path.note_answer(0, now, now);
    while (one.budget.pay(good, Time{}, now)) continue;
    EXPECT_NE(seek(one, far_host, /*is_last_try=*/true), nullptr);
  }
  EXPECT_TRUE(path.is_exhausted(began, now));
}

}  // namespace
}  // namespace relay
