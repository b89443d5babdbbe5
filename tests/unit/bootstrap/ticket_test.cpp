// Messages are not encrypted, so the secret must be in none.
#include "bootstrap/ticket.hpp"

#include <gtest/gtest.h>

#include <algorithm>

#include "bootstrap/messages.hpp"
#include "link/secret.hpp"
#include "link/wire.hpp"

namespace relay::bootstrap {
namespace {

TEST(Ticket, TravelsWithoutTheSecret) {
  const Ticket ticket{.secret = random_secret()};
  const wire::Bytes message = wire::encode(FromAgent{ticket});
  EXPECT_TRUE(std::ranges::search(message, std::as_bytes(std::span{ticket.secret})).empty());
}

}  // namespace
}  // namespace relay::bootstrap
