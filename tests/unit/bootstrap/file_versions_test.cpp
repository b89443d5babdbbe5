#include "bootstrap/file_versions.hpp"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

namespace relay::bootstrap {
namespace {

using testing::ElementsAre;

FileVersion version(std::uint64_t digest, bool is_replaced = false) {
  return {.name = "model", .digest = digest, .is_replaced = is_replaced};
}

FileReport first(FileVersions own, FileVersions of_the_job = {}) {
  return {false, std::move(own), std::move(of_the_job)};
}

FileReport newcomer(FileVersions own) {
  return {true, std::move(own), {}};
}

std::optional<FileClash> clash_of(const std::vector<FileReport>& reports) {
  return find_clash(reports);
}

TEST(FileVersions, ProcessesMayLoadDifferentFiles) {
  EXPECT_FALSE(clash_of({first({version(1)}), first({}), first({{.name = "other", .digest = 2}})}));
}

TEST(FileVersions, FirstMembersThatDifferAreNotBlamedOnANewcomer) {
  const FileClash clash =
      clash_of({first({version(1)}), first({version(2)}), newcomer({version(3)})}).value();
  EXPECT_EQ(clash.name, "model");
  EXPECT_FALSE(clash.is_of_newcomers);
  EXPECT_THAT(clash.misfits, ElementsAre(1));
}

TEST(FileVersions, OnlyTheNewcomersThatDifferAreMisfits) {
  const FileClash clash =
      clash_of({newcomer({version(2)}), newcomer({version(1)}), first({version(1)})}).value();
  EXPECT_TRUE(clash.is_of_newcomers);
  EXPECT_THAT(clash.misfits, ElementsAre(0));
}

TEST(FileVersions, NewcomersThatDifferOnlyFromEachOtherClashToo) {
  EXPECT_FALSE(clash_of({first({}), newcomer({version(1)}), newcomer({version(2)})})
                   .value()
                   .is_of_newcomers);
}

TEST(FileVersions, WhatALostProcessHadLoadedStillCounts) {
  const FileVersions earlier = unite(std::vector{first({version(1)}), first({})});
  EXPECT_TRUE(clash_of({first({}, earlier), newcomer({version(2)})}).value().is_of_newcomers);
  EXPECT_TRUE(clash_of({first({version(2)}, earlier)}));
  EXPECT_FALSE(clash_of({first({}, earlier), newcomer({version(1)})}));
}

TEST(FileVersions, OneProcessMayHaveTwoFilesOfOneName) {
  EXPECT_FALSE(
      clash_of({first({version(1)}), first({version(2)}), first({version(1), version(2)})}));
}

TEST(FileVersions, AllMayLoadAModuleAgainButNotOnlySome) {
  const FileReport again = first({version(1, true), version(2)}, {version(1)});
  EXPECT_FALSE(clash_of({again, again, newcomer({version(2)})}));
  EXPECT_TRUE(clash_of({again, first({version(1)}, {version(1)})}));
}

}  // namespace
}  // namespace relay::bootstrap
