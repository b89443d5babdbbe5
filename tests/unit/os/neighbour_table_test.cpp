// The limit belongs to the whole kernel, so only tests/guest/neighbours.sh fills a real table.
#include "os/neighbour_table.hpp"

#include <gmock/gmock.h>
#include <sys/socket.h>

#include <algorithm>
#include <fstream>

namespace relay::os {
namespace {

TEST(NeighbourTable, HasTheLimitThatSysctlShows) {
  std::uint32_t limit = 0;
  if (!(std::ifstream{"/proc/sys/net/ipv4/neigh/default/gc_thresh3"} >> limit))
    GTEST_SKIP() << "only the first network namespace shows the limit";
  const auto tables = read_neighbour_tables();
  ASSERT_EQ(std::ranges::count(tables, AF_INET, &NeighbourTable::family), 1);
  EXPECT_EQ(std::ranges::find(tables, AF_INET, &NeighbourTable::family)->most_entries, limit);
}

TEST(NeighbourTable, IsBlamedOnlyForANewOverflow) {
  const std::vector<NeighbourTable> before{{AF_INET, 1024, 5}, {AF_INET6, 512, 0}};
  EXPECT_EQ(describe_overflow(before, before), "");
  EXPECT_EQ(describe_overflow({}, before), "");
  EXPECT_THAT(describe_overflow(before, {{AF_INET, 1024, 5}, {AF_INET6, 512, 1}}),
              testing::HasSubstr("net.ipv6.neigh.default.gc_thresh3 from 512"));
}

}  // namespace
}  // namespace relay::os
