// This is linked as a user's program is, without allow_ucx_tcp.cpp.
#include <gtest/gtest.h>

#include "link/adapter.hpp"
#include "relay/base/error.hpp"

namespace relay::test {
namespace {

TEST(UsersBuild, RefusesTheTransportThatIsOpenToStrangers) {
  os::Poller poller;
  const Adapter::Settings settings{.fabric = Fabric::ucx_tcp,
                                   .buffers = {.frame_bytes = 40'000, .socket_bytes = 120'000},
                                   .timeout = 1s,
                                   .own_address = *os::Address::parse("127.0.0.1", 0)};
  EXPECT_THROW(open_adapter(poller, settings), MisuseError);
}

}  // namespace
}  // namespace relay::test
