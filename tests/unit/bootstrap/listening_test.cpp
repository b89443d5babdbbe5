// Which address a process listens on.
#include "bootstrap/listening.hpp"

#include <gtest/gtest.h>

#include "../os/scoped_variable.hpp"

namespace relay::bootstrap {
namespace {

TEST(Interface, OneGivenInCodeWinsOverAnAddressInTheEnvironment) {
  const ScopedVariable address{"RELAY_LISTEN_ADDRESS", "127.0.0.2"};
  EXPECT_EQ(chosen_address({})->ip(), "127.0.0.2");
  EXPECT_EQ(chosen_address({.interface = "lo"})->ip(), "127.0.0.1");
}

}  // namespace
}  // namespace relay::bootstrap
