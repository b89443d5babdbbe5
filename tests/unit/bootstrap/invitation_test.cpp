// An invitation is never believed if it is still being written, or is another job's.
#include "bootstrap/invitation.hpp"

#include <gtest/gtest.h>
#include <unistd.h>

#include <filesystem>

#include "../os/scoped_variable.hpp"
#include "channel/handshake.hpp"
#include "os/text.hpp"
#include "relay/base/error.hpp"

namespace relay::bootstrap {
namespace {

TEST(Invitation, IsRefusedIfCutShort) {
  const Invitation invitation{"alpha", 7000, random_secret()};
  const std::string text = invitation.to_text();
  EXPECT_EQ(Invitation::parse(text), invitation);
  for (std::size_t length = 0; length < text.size(); ++length) {
    EXPECT_EQ(Invitation::parse(text.substr(0, length)), std::nullopt);
  }
}

namespace fs = std::filesystem;

std::unique_ptr<Courier> courier_of(Rank rank, const char* name, const char* occasion = "") {
  return by_file({rank, 2, {name, occasion}, /*is_first_on_host=*/rank == 0}, /*turn=*/0);
}

class InvitationFile : public testing::Test {
 protected:
  InvitationFile() {
    fs::create_directory(folder);
    fs::permissions(folder, fs::perms::owner_all);
  }
  ~InvitationFile() override { fs::remove_all(folder); }

  const fs::path folder = fs::temp_directory_path() / concat("relay-join-", random_number());
  const ScopedVariable variable{"RELAY_JOIN_DIR", folder.c_str()};
  const Invitation invitation{"alpha", 7000, random_secret()};
};

TEST_F(InvitationFile, IsNotBelievedUnderAnotherJobsName) {
  const auto first = courier_of(0, "first");
  const auto second = courier_of(0, "second");
  first->post(invitation);
  second->post(Invitation{"beta", 7000, random_secret()});
  EXPECT_EQ(courier_of(1, "first")->fetch(), invitation);
  std::vector<fs::path> files{fs::directory_iterator{folder}, fs::directory_iterator{}};
  std::erase_if(files, [](const fs::path& path) { return fs::is_directory(path); });
  ASSERT_EQ(files.size(), 2);
  fs::rename(files[0], folder / "aside");
  fs::rename(files[1], files[0]);
  fs::rename(folder / "aside", files[1]);
  EXPECT_THROW(courier_of(1, "first")->fetch(), Error);
  EXPECT_THROW(courier_of(1, "second")->fetch(), Error);
}

TEST_F(InvitationFile, HasOneAuthorAndIsNeverWrittenAgain) {
  auto first = courier_of(0, "job");
  first->post(invitation);
  EXPECT_EQ(courier_of(1, "job")->fetch(), invitation);
  EXPECT_THROW(courier_of(0, "job"), StartupError);
  first.reset();
  EXPECT_THROW(courier_of(0, "job"), StartupError);
  EXPECT_THROW(courier_of(1, "job")->fetch(), StartupError);
}

TEST_F(InvitationFile, IsWrittenAgainForALaterStepWhoseNameHasComeRound) {
  courier_of(0, "job", "monday")->post(Invitation{"beta", 7000, random_secret()});
  const auto later = courier_of(0, "job", "tuesday");
  later->post(invitation);
  EXPECT_EQ(courier_of(1, "job", "tuesday, on another host")->fetch(), invitation);
}

TEST_F(InvitationFile, MayBeInAnotherUsersFolder) {
  if (::chown(folder.c_str(), ::geteuid() + 1, -1) != 0) GTEST_SKIP() << "it needs root";
  const auto courier = courier_of(0, "job");
  courier->post(invitation);
  EXPECT_EQ(courier_of(1, "job")->fetch(), invitation);
}

}  // namespace
}  // namespace relay::bootstrap
