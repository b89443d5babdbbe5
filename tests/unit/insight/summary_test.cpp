// The sum of the processes' accounts counts each once, and stays small.
#include "insight/summary.hpp"

#include <gtest/gtest.h>

#include <sstream>

#include "insight/stats_file.hpp"

namespace relay::insight {
namespace {

Roster roster_of(int size, int node_width) {
  std::vector<Member> members;
  for (Rank rank = 0; rank < size; ++rank) {
    const auto number = static_cast<std::uint64_t>(rank);
    members.push_back({number + 1, rank, number / node_width, "host"});
  }
  return Roster::first(1, std::move(members));
}

TEST(Summary, AnAccountCountsOnceAndAStrangersNotAtAll) {
  Summary summary{roster_of(4, 2)};
  for (const std::uint64_t incarnation : {1, 1, 99}) {
    summary.add({.incarnation = incarnation, .flows = {{.launch_rank = 3, .bytes = 10}}});
  }
  EXPECT_EQ(summary.reported(), 1U);
  EXPECT_EQ(summary.bytes_between(0, 1), 10U);
}

TEST(Summary, TheFileOfThousandsOfNodesStaysSmall) {
  constexpr int size = 4096;
  Summary summary{roster_of(size, 1)};
  for (std::uint64_t incarnation = 1; incarnation <= size; ++incarnation) {
    Account account{.incarnation = incarnation};
    for (Rank peer = 0; peer < size; peer += 16) account.flows.push_back({peer, 1'000'000'000});
    summary.add(account);
  }
  EXPECT_EQ(summary.place_width(), 16);
  std::ostringstream file;
  write_stats(file, {}, summary);
  EXPECT_LT(file.str().size(), 2U << 20);
}

}  // namespace
}  // namespace relay::insight
