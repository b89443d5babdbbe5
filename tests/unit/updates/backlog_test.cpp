// Overflow memory keeps order and bytes, within its capacity and in the file beyond that.
#include "relay/updates/detail/backlog.hpp"

#include <gtest/gtest.h>
#include <sys/resource.h>

#include <algorithm>
#include <deque>
#include <filesystem>
#include <fstream>
#include <random>
#include <vector>

#include "os/scratch_file.hpp"
#include "relay/base/error.hpp"

namespace relay::detail {
namespace {

using enum Backlog::Push;

TEST(Backlog, TakesExactlyItsCapacity) {
  const std::vector<std::byte> item(16);
  Backlog backlog{3 * 24};
  for (int count = 0; count < 3; ++count) EXPECT_EQ(backlog.push(0, item), taken);
  backlog.pop();
  EXPECT_EQ(backlog.push(0, item), taken);
  EXPECT_EQ(backlog.grown_bytes(), 0);
  EXPECT_EQ(backlog.push(0, {}), taken);
  EXPECT_EQ(backlog.grown_bytes(), 8);
}

class BacklogOnDisk : public testing::Test {
 protected:
  void SetUp() override {
    if (!os::ScratchFile::try_make()) GTEST_SKIP() << "no disk has room for scratch files";
  }

  const std::vector<std::byte> item = std::vector<std::byte>(1000);
  Backlog backlog{5000};
};

TEST_F(BacklogOnDisk, RefusesOnlyOnceTheFileDoes) {
  constexpr std::size_t file_bytes = 2 << 20;
  rlimit before{};
  ASSERT_EQ(::getrlimit(RLIMIT_FSIZE, &before), 0);
  const rlimit low{file_bytes, before.rlim_max};
  ASSERT_EQ(::setrlimit(RLIMIT_FSIZE, &low), 0);
  Backlog::Push outcome = taken;
  while (outcome == taken) outcome = backlog.push(0, item);
  ASSERT_EQ(::setrlimit(RLIMIT_FSIZE, &before), 0);
  EXPECT_EQ(outcome, lacks_disk);
  EXPECT_GT(backlog.used_bytes(), file_bytes);
  EXPECT_LT(backlog.used_bytes(), file_bytes + backlog.memory_bound_bytes());
}

TEST_F(BacklogOnDisk, DropsAllIfTheFileIsDamaged) {
  for (int count = 0; count < 1000; ++count) ASSERT_EQ(backlog.push(0, item), taken);
  for (const auto& open : std::filesystem::directory_iterator{"/proc/self/fd"}) {
    if (std::filesystem::read_symlink(open).filename().string().starts_with("relay-scratch-"))
      std::fstream{open.path()}.seekp(1000) << "damage";
  }
  EXPECT_THROW(while (!backlog.empty()) backlog.pop(), Error);
  EXPECT_TRUE(backlog.empty());
}

TEST(Backlog, KeepsOrderAndBytesAsItWrapsAndPassesOnOnlyWhatDoesNotFit) {
  constexpr std::size_t capacity = 500;
  Backlog backlog{capacity};
  std::deque<std::vector<std::byte>> expected;
  std::mt19937 random{1};
  for (int step = 0; step < 100'000; ++step) {
    if (random() % 2 == 0 && expected.size() < 20) {
      const std::vector<std::byte> item(random() % 61, static_cast<std::byte>(step));
      const bool was_within = backlog.grown_bytes() == 0;
      ASSERT_EQ(backlog.push(static_cast<Rank>(item.size()), item), taken);
      expected.push_back(item);
      ASSERT_EQ(was_within && backlog.used_bytes() <= capacity, backlog.grown_bytes() == 0);
    } else if (!expected.empty()) {
      ASSERT_EQ(backlog.front().target, std::ssize(expected.front()));
      ASSERT_TRUE(std::ranges::equal(backlog.front().item, expected.front()));
      backlog.pop();
      expected.pop_front();
    }
    ASSERT_EQ(backlog.empty(), expected.empty());
  }
}

}  // namespace
}  // namespace relay::detail
