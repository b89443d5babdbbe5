// A card is believed only of the user who made it.
#include "stats/card.hpp"

#include <gtest/gtest.h>
#include <unistd.h>

namespace relay::insight {
namespace {

// Anyone can start a set-user-ID program with a card of their own making among its descriptors.
TEST(Card, OneThatAnotherUserMadeIsNotBelieved) {
  constexpr uid_t stranger = 65534;
  const os::Descriptor file = post_card({Secret{"sesame"}, {.incarnation = 7}});
  ASSERT_EQ(read_cards_of(::getpid()).size(), 1U);
  if (::geteuid() != 0 || ::fchown(file.number(), stranger, stranger) != 0) {
    GTEST_SKIP() << "only root can give a file away";
  }
  EXPECT_TRUE(read_cards_of(::getpid()).empty());
}

}  // namespace
}  // namespace relay::insight
