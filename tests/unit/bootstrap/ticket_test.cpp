// Messages are not encrypted, so the secret must be in none.
#include "bootstrap/ticket.hpp"

#include <gtest/gtest.h>

#include <string>

#include "bootstrap/messages.hpp"
#include "channel/secret.hpp"
#include "channel/wire.hpp"

namespace relay::bootstrap {
namespace {

TEST(Ticket, TravelsWithoutTheSecret) {
  const Ticket ticket{.secret = random_secret()};
  const wire::Bytes message = wire::encode(FromAgent{ticket});
  const std::string text{reinterpret_cast<const char*>(message.data()), message.size()};
  EXPECT_EQ(text.find(ticket.secret), std::string::npos);
}

}  // namespace
}  // namespace relay::bootstrap
