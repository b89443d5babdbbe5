// Choosing a network interface by name or by subnet.
#include "os/interface.hpp"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "relay/base/error.hpp"

namespace relay::os {
namespace {

std::string choose(const std::string& wanted) {
  const std::vector<Interface> available{{"eth0", *Address::parse("192.168.7.9", 0)},
                                         {"ib0", *Address::parse("10.1.130.4", 0)},
                                         {"ib0", *Address::parse("fd00:1::4", 0)}};
  return choose_interface(wanted, available).ip();
}

TEST(Interface, IsChosenByName) {
  EXPECT_EQ(choose("ib0"), "10.1.130.4");
  EXPECT_THROW(choose("ib"), MisuseError);
}

TEST(Interface, IsChosenBySubnetToTheBit) {
  EXPECT_EQ(choose("10.1.128.0/17"), "10.1.130.4");
  EXPECT_THROW(choose("10.1.0.0/17"), MisuseError);
  EXPECT_EQ(choose("10.1.130.4/32"), "10.1.130.4");
  EXPECT_EQ(choose("::/0"), "fd00:1::4");
  EXPECT_THROW(choose("fd00:2::/32"), MisuseError);
}

TEST(Interface, TheFirstAlternativeThatExistsWins) {
  EXPECT_EQ(choose("ib1,10.0.0.0/8,eth0"), "10.1.130.4");
}

TEST(Interface, AMissingOneIsAnErrorThatListsTheOthers) {
  EXPECT_THAT([] { choose("ib1"); }, testing::ThrowsMessage<MisuseError>(testing::HasSubstr(
                                         "eth0 (192.168.7.9), ib0 (10.1.130.4)")));
}

TEST(Interface, AMalformedSubnetIsAnError) {
  for (const char* const subnet :
       {"10.1.0.0/33", "10.1.0.0/", "10.1/16", "10.1.0.0/8x", "::/129"}) {
    EXPECT_THAT([&] { choose(subnet); },
                testing::ThrowsMessage<MisuseError>(testing::HasSubstr("a subnet looks like")));
  }
}

}  // namespace
}  // namespace relay::os
