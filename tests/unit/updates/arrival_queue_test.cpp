// The updates that wait for the end of a walk are applied whole, or the phase fails and says why.
#include <gmock/gmock.h>

#include <filesystem>
#include <fstream>

#include "os/scratch_file.hpp"
#include "relay/relay.hpp"

namespace relay {
namespace {

bool damage_scratch_file() {
  namespace fs = std::filesystem;
  for (const auto& open : fs::directory_iterator{"/proc/self/fd"}) {
    std::error_code has_closed;
    if (!fs::read_symlink(open, has_closed).filename().string().starts_with("relay-scratch-"))
      continue;
    return (std::fstream{open.path()}.seekp(1000) << "damage").good();
  }
  return false;
}

TEST(ArrivalQueue, BlameTheScratchFileForItsDamageAndNoHandler) {
  if (!os::ScratchFile::try_make()) GTEST_SKIP() << "no disk has room for scratch files";
  const Job job = Job::join({.may_run_alone = true});
  Updates updates{job};
  auto keep_last = [](std::uint64_t& kept, std::uint64_t offered) { kept = offered; };
  HashMap<std::uint64_t, std::uint64_t, decltype(keep_last)> map{updates};
  map.update(1, 1);
  ASSERT_EQ(updates.finish(), Status::done);
  map.local().for_each([&](std::uint64_t key, std::uint64_t) {
    constexpr int more_than_memory_holds = 6'000'000;
    for (int count = 0; count < more_than_memory_holds; ++count) map.update(key, count);
    EXPECT_TRUE(damage_scratch_file());
  });
  ASSERT_EQ(updates.finish(), Status::failed);
  EXPECT_THAT(updates.failure().value().message,
              testing::AllOf(testing::HasSubstr("a scratch file came back damaged"),
                             testing::Not(testing::HasSubstr("handler"))));
}

}  // namespace
}  // namespace relay
