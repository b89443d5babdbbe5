#include "state/directory.hpp"

#include <gmock/gmock.h>
#include <gtest/gtest.h>
#include <sys/stat.h>
#include <unistd.h>

#include <cerrno>
#include <cstdlib>
#include <functional>

#include "results/commit_reader.hpp"

namespace {
thread_local std::filesystem::path damaged_inode;
}

// NOLINTBEGIN: the linker chooses these names.
extern "C" int __real_lstat(const char* path, struct stat* status);
extern "C" int __wrap_lstat(const char* path, struct stat* status) {
  if (damaged_inode.empty() || damaged_inode != path) return __real_lstat(path, status);
  errno = EUCLEAN;
  return -1;
}
// NOLINTEND

namespace relay::state {
namespace {

namespace fs = std::filesystem;

class CommitDirectory : public testing::Test {
 protected:
  CommitDirectory() { directory_.take_over(first, std::vector{no_claim}); }
  ~CommitDirectory() override { fs::remove_all(directory_.path()); }

  static fs::path make_folder() {
    std::string pattern = fs::temp_directory_path() / "relay-directory-XXXXXX";
    return ::mkdtemp(pattern.data());
  }

  /// Of a job of two, with one container.
  WrittenCommit write(std::uint64_t serial, Claim claim) {
    WrittenCommit commit{{serial, serial, 2, 1, 0, {}, {}}, claim, {}};
    commit.manifest.names = {0};
    commit.manifest.pieces = {{.serial = serial}};
    const std::vector<std::string_view> shards(shards_per_part, "shard");
    for (const Rank origin : {0, 1}) {
      for (const Extent& extent : directory_.write_shards(serial, claim, origin, shards)) {
        commit.extents.push_back(extent);
      }
    }
    return commit;
  }

  static constexpr Claim first = 1;
  static constexpr Claim second = 2;
  Directory directory_{make_folder()};
};

TEST_F(CommitDirectory, OnlyOneSuccessorOfAClaimGetsIt) {
  directory_.take_over(second, std::vector{first});
  EXPECT_THROW(directory_.take_over(3, std::vector{no_claim, first}), Error);
  EXPECT_EQ(directory_.current_claim(), second);
}

TEST_F(CommitDirectory, AStrayFileDoesNotKeepOutTheFirstClaim) {
  const fs::path folder = directory_.path() / "relay-claim";
  fs::rename(folder / "1", folder / ".keep");
  directory_.take_over(second, std::vector{no_claim});
  EXPECT_EQ(directory_.current_claim(), second);
}

TEST_F(CommitDirectory, AClaimThatWasReplacedNeitherPublishesNorRemoves) {
  directory_.publish(write(1, first));
  const WrittenCommit late = write(9, first);
  directory_.take_over(second, std::vector{first});
  EXPECT_THROW(directory_.publish(late), Error);

  directory_.publish(write(2, second));
  const WrittenCommit under_way = write(3, second);
  EXPECT_THROW(directory_.discard_unfinished(first), Error);
  directory_.remove_older(first);
  EXPECT_TRUE(fs::exists(directory_.path() / "commit-1-1"));
  directory_.publish(under_way);
  EXPECT_EQ(directory_.newest()->manifest.serial, 3U);
}

TEST_F(CommitDirectory, AReaderThatWasOvertakenDoesNotCallTheDirectoryDamaged) {
  const WrittenCommit chosen = write(1, first);
  directory_.publish(chosen);
  directory_.take_over(second, std::vector{first});
  directory_.publish(write(2, second));
  directory_.remove_older(second);
  EXPECT_THAT([&] { directory_.read_shard(1, first, 0, chosen.extents[0]); },
              testing::ThrowsMessage<Error>(testing::HasSubstr("has been taken over")));
}

TEST_F(CommitDirectory, NorDoesOneThatVerifiesItsManifests) {
  directory_.publish(write(1, first));
  const results::CommitReader reader{directory_.path()};
  reader.require_both_manifests();
  directory_.publish(write(2, first));
  directory_.remove_older(first);
  EXPECT_THAT([&] { reader.require_both_manifests(); },
              testing::ThrowsMessage<Error>(testing::HasSubstr("has made a newer commit")));
}

TEST_F(CommitDirectory, ACommitThatLacksTheFileOfARankIsNotPublished) {
  const WrittenCommit commit = write(1, first);
  fs::remove(directory_.path() / "commit-1-1.partial" / "rank-1");
  EXPECT_THROW(directory_.publish(commit), Error);
  EXPECT_FALSE(directory_.newest());
}

TEST_F(CommitDirectory, AManifestWithImpossibleNumbersIsRefused) {
  const std::vector<std::function<void(WrittenCommit&)>> harms{
      [](WrittenCommit& commit) { commit.manifest.ranks = 0; },
      [](WrittenCommit& commit) { commit.manifest.ranks = 1; },
      [](WrittenCommit& commit) { commit.manifest.containers = 2; },
      [](WrittenCommit& commit) { commit.manifest.pieces[0].container = 1; },
      [](WrittenCommit& commit) { commit.manifest.pieces[0].depth = 1; },
      [](WrittenCommit& commit) {
        commit.manifest.half_done = {.container = 0, .attempts = {{.ranks = 0}}};
      },
      [](WrittenCommit& commit) {
        commit.manifest.half_done = {.container = 0, .attempts = {{.ranks = 2, .lost = {2}}}};
      },
      [](WrittenCommit& commit) {
        commit.manifest.half_done = {.slices = 4, .finished = {{0, 5}}};
      },
      [](WrittenCommit& commit) {
        commit.manifest.half_done = {.slices = 4, .finished = {{0, 2}, {1, 3}}};
      }};
  std::uint64_t serial = 0;
  for (const auto& harm : harms) {
    WrittenCommit commit = write(++serial, first);
    harm(commit);
    directory_.publish(commit);
    EXPECT_THROW(directory_.newest(), Error) << serial;
  }
  EXPECT_THROW(directory_.read_shard(1, first, 0, {0, std::uint64_t{1} << 60, 0, 1}), Error);
}

TEST_F(CommitDirectory, AManifestThatCannotBeLookedAtGivesWayToACopyOfThisUsers) {
  directory_.publish(write(1, first));
  const fs::path folder = directory_.path() / "commit-1-1";
  damaged_inode = folder / "manifest";
  EXPECT_NO_THROW(EXPECT_EQ(directory_.newest()->manifest.serial, 1U));
  if (::chown((folder / "manifest-copy").c_str(), ::geteuid() + 1, -1) == 0) {
    EXPECT_THROW(directory_.newest(), Error);
  }
  damaged_inode.clear();
}

TEST_F(CommitDirectory, AManifestWithAHugeSizeGivesWayToTheOther) {
  std::uint64_t serial = 0;
  for (const char* const name : {"manifest", "manifest-copy"}) {
    directory_.publish(write(++serial, first));
    const fs::path folder = directory_.path() / ("commit-" + std::to_string(serial) + "-1");
    fs::resize_file(folder / name, std::uint64_t{1} << 40);
    EXPECT_EQ(directory_.newest()->manifest.serial, serial);
  }
}

TEST_F(CommitDirectory, ASerialFromWhichTheNumbersCouldRunOutIsRefused) {
  directory_.publish(write(~std::uint64_t{1}, first));
  EXPECT_THROW(directory_.highest_serial(), Error);
}

}  // namespace
}  // namespace relay::state
