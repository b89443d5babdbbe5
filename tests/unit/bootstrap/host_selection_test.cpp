#include "bootstrap/host_selection.hpp"

#include <gtest/gtest.h>

#include <random>

#include "os/text.hpp"

namespace relay::bootstrap {
namespace {

std::vector<Candidate> healthy(int count) {
  std::vector<Candidate> hosts;
  hosts.reserve(count);
  for (int host = 0; host < count; ++host)
    hosts.push_back({concat('h', host), std::nullopt, true, AgentSet{}});
  return hosts;
}

void cut(std::vector<Candidate>& hosts, int host, std::initializer_list<int> others) {
  for (const int other : others) hosts[host].unreached->insert(other);
}

TEST(HostSelection, KeepsBadHostsAmongAThousandAndFindsThoseThatReachNobody) {
  std::vector<Candidate> hosts = healthy(1000);
  std::mt19937 random{1};  // NOLINT(cert-msc32-c,cert-msc51-cpp): the same hosts in every run.
  LeftOut bad;
  while (bad.size() < 27) bad[static_cast<int>(1 + random() % 999)] = Trouble::dead_links;
  for (const auto& [host, trouble] : bad) {
    const unsigned percent = 2 + random() % 20;
    for (int other = 0; other < 1000; ++other) {
      if (other == host || random() % 100 >= percent) continue;
      hosts[host].unreached->insert(other);
      hosts[other].unreached->insert(host);
    }
  }
  EXPECT_TRUE(choose_left_out(hosts, false).empty());
  for (const auto& [host, trouble] : bad) {
    for (int other = 0; other < 1000; ++other) {
      if (other != host) hosts[host].unreached->insert(other);
    }
  }
  EXPECT_EQ(choose_left_out(hosts, false), bad);
}

TEST(HostSelection, OneEndsWordIsEnoughAndTheRendezvousIsSparedInATie) {
  for (const int speaker : {0, 3}) {
    std::vector<Candidate> hosts = healthy(5);
    hosts[speaker].unreached->insert(3 - speaker);
    cut(hosts, 0, {1, 2});
    EXPECT_TRUE(choose_left_out(hosts, false).empty());
    cut(hosts, 4, {3});
    EXPECT_EQ(choose_left_out(hosts, false), (LeftOut{{3, Trouble::dead_links}}));
  }
}

TEST(HostSelection, AHostThatIsLeftOutBridgesNothing) {
  std::vector<Candidate> hosts = healthy(3);
  cut(hosts, 0, {2});
  EXPECT_TRUE(choose_left_out(hosts, true).empty());
  hosts[1].has_joined = false;
  EXPECT_EQ(choose_left_out(hosts, true),
            (LeftOut{{1, Trouble::late_to_join}, {2, Trouble::dead_links}}));
}

TEST(HostSelection, LinksWithOneThatIsOutAnywayCostNobodyElse) {
  std::vector<Candidate> hosts = healthy(6);
  hosts[1].trouble = Trouble::gone;
  hosts[2].unreached.reset();
  hosts[3].has_joined = false;
  for (const int host : {1, 2, 3}) hosts[5].unreached->insert(host);
  const LeftOut left_out = choose_left_out(hosts, true);
  EXPECT_EQ(left_out,
            (LeftOut{{1, Trouble::gone}, {2, Trouble::silent}, {3, Trouble::late_to_join}}));
  EXPECT_TRUE(describe(left_out, hosts).starts_with("h1 went away before the job formed; h3 had"));
}

TEST(HostSelection, AListOfAbsentHostsIsNeverCutShort) {
  std::vector<int> numbers;
  for (int number = 0; number < 200; number += 2) numbers.push_back(number);
  const std::string text = list_all("node rank", numbers);
  EXPECT_EQ(std::ranges::count(text, ','), 99);
  EXPECT_TRUE(text.ends_with("196, 198"));
}

TEST(LastCall, BeginsAgainWithEachHostThatGetsReadyAndSkipsItsOwnPause) {
  LastCall call{4 * LastCall::interval};
  Time now = Time{} + 1h;
  const auto look = [&](int ready) { return call.is_over(ready, now += LastCall::interval); };
  for (const int ready : {3, 3, 3, 3, 4, 3, 4, 4}) EXPECT_FALSE(look(ready));
  EXPECT_TRUE(look(4));
  EXPECT_FALSE(look(5));
  now += 1h;
  EXPECT_FALSE(look(5));
}

}  // namespace
}  // namespace relay::bootstrap
