// What a bare call finds, and what it leaves behind.
#include "job/bare_call.hpp"

#include <gtest/gtest.h>

#include <array>

#include "../sockets.hpp"

namespace relay {
namespace {

struct BareCallTest : testing::Test {
  os::Connecting wait_for(BareCall& call) {
    EXPECT_TRUE(
        test::eventually(poller, [&] { return call.answer() != os::Connecting::in_progress; }));
    return call.answer();
  }

  os::Poller poller;
  os::Socket listener = test::listen_on_loopback();
  const os::Address address = listener.own_address();
};

TEST_F(BareCallTest, IsTakenForAProcessThatAcceptsNothingAndWakesThePoller) {
  BareCall call{poller, address};
  EXPECT_TRUE(poller.wait(10s));
  EXPECT_EQ(call.answer(), os::Connecting::connected);
}

TEST_F(BareCallTest, ARefusalIsFinal) {
  listener = {};
  BareCall call{poller, address};
  EXPECT_EQ(wait_for(call), os::Connecting::refused);
}

TEST_F(BareCallTest, EndsInAResetWithNothingSaid) {
  std::optional<BareCall> call{std::in_place, poller, address};
  std::optional<os::Socket> far_end;
  ASSERT_TRUE(test::eventually(poller, [&] { return (far_end = listener.accept()).has_value(); }));
  call.reset();

  using Result = os::Transfer::Result;
  std::array<std::byte, 1> room{};
  Result result{};
  ASSERT_TRUE(test::eventually(
      poller, [&] { return (result = far_end->receive(room).result) != Result::would_block; }));
  EXPECT_EQ(result, Result::broken);
}

TEST(BareCall, WithoutADescriptorIsNeitherTakenNorRefused) {
  os::Poller poller;
  const os::Socket listener = test::listen_on_loopback();
  std::optional<test::LoweredLimit> limit{std::in_place, RLIMIT_NOFILE, 0};
  BareCall call{poller, listener.own_address()};
  limit.reset();
  EXPECT_EQ(call.answer(), os::Connecting::unreachable);
}

}  // namespace
}  // namespace relay
