// What is set aside comes back whole and in order, and takes little memory where there is a disk.
#include "relay/updates/detail/spool.hpp"

#include <gtest/gtest.h>
#include <sys/resource.h>

#include <algorithm>
#include <filesystem>
#include <fstream>
#include <vector>

#include "os/scratch_file.hpp"

namespace relay::detail {
namespace {

constexpr std::size_t mebibyte = 1 << 20;

class SpoolTest : public testing::Test {
 protected:
  void SetUp() override {
    if (!os::ScratchFile::try_make()) GTEST_SKIP() << "no disk has room for scratch files";
  }

  static std::vector<std::byte> item(Rank number) {
    const std::size_t bytes = number % 1000 == 999 ? 2 * mebibyte : number % 4000;
    return std::vector(bytes, static_cast<std::byte>(number));
  }

  void push(int count) {
    for (; count > 0; --count, ++pushed) ASSERT_TRUE(spool.push(pushed, item(pushed), mebibyte));
  }

  void pop(int count) {
    for (; count > 0; --count, ++popped) {
      ASSERT_EQ(spool.front().target, popped);
      ASSERT_TRUE(std::ranges::equal(spool.front().item, item(popped)));
      spool.pop();
    }
  }

  Spool spool;
  Rank pushed = 0;
  Rank popped = 0;
};

TEST_F(SpoolTest, KeepsOrderThroughItsFile) {
  for (const int left : {3000, 1, 0, 0}) {
    push(6000);
    EXPECT_GT(spool.used_bytes(), 16 * mebibyte);
    EXPECT_LT(spool.memory_bytes(), 6 * mebibyte);
    pop(pushed - popped - left);
  }
  EXPECT_TRUE(spool.empty());
  EXPECT_EQ(spool.used_bytes(), 0);
}

TEST_F(SpoolTest, KeepsInMemoryWhatTheFileMayNotTake) {
  rlimit before{};
  ASSERT_EQ(::getrlimit(RLIMIT_FSIZE, &before), 0);
  const rlimit low{3 * mebibyte, before.rlim_max};
  ASSERT_EQ(::setrlimit(RLIMIT_FSIZE, &low), 0);
  push(6000);
  ASSERT_EQ(::setrlimit(RLIMIT_FSIZE, &before), 0);
  EXPECT_GE(spool.memory_bytes(), spool.used_bytes() - low.rlim_cur);
  push(3000);
  pop(9000);
}

TEST_F(SpoolTest, DoesNotHandOutWhatTheDiskDamaged) {
  push(6000);
  for (const auto& open : std::filesystem::directory_iterator{"/proc/self/fd"}) {
    if (std::filesystem::read_symlink(open).filename().string().starts_with("relay-scratch-"))
      std::fstream{open.path()}.seekp(1000) << "damage";
  }
  EXPECT_THROW(pop(6000), Error);
}

TEST(DiskUse, AnyNumberOfWritersLeaveHalfOfTheDiskFree) {
  os::DiskUse disk{.used_bytes = 100 * mebibyte, .free_bytes = 300 * mebibyte};
  while (disk.can_spare(mebibyte)) disk = {disk.used_bytes + mebibyte, disk.free_bytes - mebibyte};
  EXPECT_EQ(disk.free_bytes, 200 * mebibyte);
}

}  // namespace
}  // namespace relay::detail
