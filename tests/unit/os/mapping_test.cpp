// Shared memory, and the errors that stand in for signals.
#include "os/mapping.hpp"

#include <gtest/gtest.h>
#include <unistd.h>

#include "../sockets.hpp"
#include "os/file.hpp"

namespace relay::os {
namespace {

TEST(Mapping, SharedMemoryStartsZeroedAndOutlivesItsDescriptor) {
  Descriptor memory = make_shared_memory(8192);
  const Mapping writer = Mapping::shared(memory, 8192);
  Mapping reader;
  reader = Mapping::shared(memory, 8192);
  memory.close();
  EXPECT_EQ(reader.bytes().back(), std::byte{0});
  writer.bytes().back() = std::byte{7};
  EXPECT_EQ(reader.bytes().back(), std::byte{7});
}

TEST(Mapping, MemoryOfAnotherSizeIsAnErrorRatherThanALaterCrash) {
  EXPECT_THROW(Mapping::shared(make_shared_memory(4096), 8192), Error);
}

TEST(Mapping, ALimitOnFileSizesIsAnErrorRatherThanASignal) {
  const test::LoweredLimit limit{RLIMIT_FSIZE, 1 << 20};
  EXPECT_THROW(make_shared_memory(2 << 20), Exhausted);
}

TEST(SyncedFile, ALimitOnFileSizesIsAnErrorRatherThanASignal) {
  const std::string path = testing::TempDir() + "relay-too-long-" + std::to_string(::getpid());
  const std::string half(600'000, 'x');
  const test::LoweredLimit limit{RLIMIT_FSIZE, 1 << 20};
  EXPECT_THROW(write_synced_file(path, std::vector<std::string_view>{half, half}), Error);
  EXPECT_FALSE(std::filesystem::remove(path));
}

}  // namespace
}  // namespace relay::os
