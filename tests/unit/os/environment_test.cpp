// Which values of a variable are read, and which are refused by name.
#include "os/environment.hpp"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "relay/base/error.hpp"
#include "scoped_variable.hpp"

namespace relay::os {
namespace {

using namespace std::chrono_literals;

constexpr const char* name = "RELAY_UNDER_TEST";

template <typename Reader>
auto read_as(Reader reader, const char* value) {
  const ScopedVariable variable{name, value};
  return reader(name);
}

template <typename Reader>
void expect_refusals(Reader reader, std::initializer_list<const char*> values) {
  const auto names_it = testing::ThrowsMessage<MisuseError>(testing::HasSubstr(name));
  for (const char* const value : values) {
    EXPECT_THAT([&] { read_as(reader, value); }, names_it) << value;
  }
}

TEST(Environment, AnUnsetOrEmptyVariableGivesNothing) {
  EXPECT_EQ(text_from_environment(name), std::nullopt);
  EXPECT_EQ(read_as(text_from_environment, ""), std::nullopt);
  EXPECT_EQ(read_as(bytes_from_environment, ""), std::nullopt);
}

TEST(Environment, ReadsCountsAndRefusesAllElse) {
  EXPECT_EQ(read_as(count_from_environment, "0"), 0);
  EXPECT_EQ(read_as(count_from_environment, "42"), 42);
  expect_refusals(count_from_environment, {"-1", "3x", "x", "1.5", "99999999999"});
}

TEST(Environment, ReadsBytesInPowersOf1024AndRefusesOverflow) {
  EXPECT_EQ(read_as(bytes_from_environment, "1000"), 1000U);
  EXPECT_EQ(read_as(bytes_from_environment, "3K"), 3072U);
  EXPECT_EQ(read_as(bytes_from_environment, "8M"), 8388608U);
  EXPECT_EQ(read_as(bytes_from_environment, "5G"), 5368709120U);
  expect_refusals(bytes_from_environment, {"-1", "M", "8MB", "1.5M", "17179869184G"});
}

TEST(Environment, ReadsSecondsWithFractionsAndRefusesTheAbsurd) {
  EXPECT_EQ(read_as(seconds_from_environment, "0"), 0us);
  EXPECT_EQ(read_as(seconds_from_environment, "2.5"), 2500ms);
  expect_refusals(seconds_from_environment, {"-1", "nan", "inf", "30s", "1e30"});
}

TEST(Environment, ReadsPortRangesAndRefusesEmptyOnes) {
  EXPECT_THAT(read_as(ports_from_environment, "9000-9127").value(), testing::FieldsAre(9000, 9127));
  EXPECT_THAT(read_as(ports_from_environment, "80-80").value(), testing::FieldsAre(80, 80));
  expect_refusals(ports_from_environment, {"9000", "9000-", "2-1", "0-5", "1-65536", "1-2-3"});
}

}  // namespace
}  // namespace relay::os
