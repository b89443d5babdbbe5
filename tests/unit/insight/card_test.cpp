// A card is believed only of the user who made it.
#include "insight/card.hpp"

#include <gtest/gtest.h>
#include <unistd.h>

namespace relay::insight {
namespace {

// Anyone can start a set-user-ID program with a card of their own making among its descriptors.
TEST(Card, OneThatAnotherUserMadeIsNotBelieved) {
  constexpr uid_t stranger = 65534;
  const os::Descriptor file = post_card({Secret{"sesame"}, {.incarnation = 7}});
  ASSERT_TRUE(read_card_of(::getpid()));
  if (::geteuid() != 0 || ::fchown(file.number(), stranger, stranger) != 0) {
    GTEST_SKIP() << "only root can give a file away";
  }
  EXPECT_FALSE(read_card_of(::getpid()));
}

}  // namespace
}  // namespace relay::insight
