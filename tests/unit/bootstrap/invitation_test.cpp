// An invitation that is still being written is never taken for a whole one.
#include "bootstrap/invitation.hpp"

#include <gtest/gtest.h>

#include "link/handshake.hpp"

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

}  // namespace
}  // namespace relay::bootstrap
