// Processes are placed by NUMA domain.
#include "os/core_placement.hpp"

#include <gtest/gtest.h>

namespace relay::os {
namespace {

/// Two domains of two physical cores with two threads, numbered across the domains.
std::vector<Core> two_sockets() {
  return {{0, 0, 0}, {1, 1, 0}, {2, 0, 1}, {3, 1, 1}, {4, 0, 0}, {5, 1, 0}, {6, 0, 1}, {7, 1, 1}};
}

std::vector<int> places(const std::vector<Core>& cores, int process_count) {
  std::vector<int> numbers;
  for (const Core& core : place_processes(cores, process_count)) numbers.push_back(core.number);
  return numbers;
}

TEST(CorePlacement, ConsecutiveProcessesShareADomainAndTakeSecondThreadsLast) {
  EXPECT_EQ(places(two_sockets(), 4), (std::vector{0, 4, 1, 5}));
  EXPECT_EQ(places(two_sockets(), 8), (std::vector{0, 4, 2, 6, 1, 5, 3, 7}));
  EXPECT_EQ(places(two_sockets(), 1), std::vector{0});
}

TEST(CorePlacement, UnevenDomainsGetProcessesInProportion) {
  EXPECT_EQ(places({{3, 0}, {4, 1}, {5, 1}}, 6), (std::vector{3, 3, 4, 5, 4, 5}));
}

TEST(CorePlacement, OnlyAJobThatLoadsAllDomainsAlikeIsBoundToThem) {
  for (const int count : {4, 6, 16}) EXPECT_TRUE(should_bind_to_domains(two_sockets(), count));
  for (const int count : {1, 2, 5}) EXPECT_FALSE(should_bind_to_domains(two_sockets(), count));
  EXPECT_FALSE(should_bind_to_domains(std::vector<Core>{{0}, {1}}, 4));
  EXPECT_EQ(cores_in_domain(two_sockets(), 1), (std::vector{1, 3, 5, 7}));
}

}  // namespace
}  // namespace relay::os
