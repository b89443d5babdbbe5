// The order in which the addresses of the rendezvous are called.
#include "bootstrap/address_search.hpp"

#include <gtest/gtest.h>

namespace relay::bootstrap {
namespace {

std::vector<os::Address> two_addresses() {
  return {os::Address::resolve("10.0.0.1", 7), os::Address::resolve("10.0.0.2", 7)};
}

TEST(AddressSearch, ALaterAddressCountsOnlyOnceTheFirstHasFailedWhileTheRendezvousWasUp) {
  AddressSearch search;
  search.begin_round(two_addresses());
  EXPECT_EQ(search.call().ip(), "10.0.0.1");
  EXPECT_FALSE(search.is_probing());
  search.note_failure("nobody listens");
  EXPECT_EQ(search.call().ip(), "10.0.0.2");
  EXPECT_TRUE(search.is_probing());

  search.note_answer();
  EXPECT_EQ(search.call().ip(), "10.0.0.1");
  search.note_failure("nobody listens");
  EXPECT_EQ(search.call().ip(), "10.0.0.2");
  EXPECT_FALSE(search.is_probing());

  // The next rendezvous may come up at any moment again.
  search.note_failure("nobody listens");
  ASSERT_TRUE(search.is_round_over());
  search.begin_round(two_addresses());
  search.note_failure("nobody listens");
  EXPECT_TRUE(search.is_probing());
}

TEST(AddressSearch, NamesTheAddressesThatWereCalledAndNoOthers) {
  AddressSearch search;
  search.note_unknown_name("no such name");
  EXPECT_EQ(search.describe(), "no such name");
  search.begin_round(two_addresses());
  search.call();
  search.note_failure("nobody listens");
  EXPECT_EQ(search.describe(), "nobody listens at 10.0.0.1:7");
  search.call();
  EXPECT_EQ(search.describe(), "nobody listens at 10.0.0.1:7; no answer at 10.0.0.2:7");
}

}  // namespace
}  // namespace relay::bootstrap
