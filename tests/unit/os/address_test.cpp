// How the text of an address is read.
#include "os/address.hpp"

#include <gtest/gtest.h>

namespace relay::os {
namespace {

TEST(Address, LeadingZerosDoNotMakeItOctal) {
  EXPECT_EQ(Address::resolve("10.0.0.010", 7000).ip(), "10.0.0.10");
  EXPECT_EQ(Address::resolve("010.000.008.100", 7000).ip(), "10.0.8.100");
}

TEST(Address, OnlyFourBytesMakeOneOfVersion4) {
  for (const char* const text :
       {"10.0.0", "10.0.0.1.", "10.0.0.1.2", "10..0.1", "10.0.0.256", ""}) {
    EXPECT_FALSE(Address::parse(text, 0)) << text;
  }
}

}  // namespace
}  // namespace relay::os
