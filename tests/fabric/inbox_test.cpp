// An inbox takes only the stream's next bytes, and only those that it has given credit for.
#include "link/ucx/inbox.hpp"

#include <gtest/gtest.h>

#include <string>
#include <string_view>

namespace relay::ucx {
namespace {

bool put(Inbox& inbox, std::uint64_t offset, std::string_view text) {
  return inbox.put(offset, std::as_bytes(std::span{text}));
}

std::string read(Inbox& inbox, std::size_t most_bytes) {
  std::string text(most_bytes, '?');
  text.resize(inbox.read(std::as_writable_bytes(std::span{text})));
  return text;
}

TEST(Inbox, KeepsTheOrderAcrossItsEnd) {
  Inbox inbox{8};
  ASSERT_TRUE(put(inbox, 0, "abcdef"));
  EXPECT_EQ(read(inbox, 5), "abcde");
  EXPECT_EQ(inbox.announce(), 5U);
  ASSERT_TRUE(put(inbox, 6, "ghijklm"));
  EXPECT_EQ(read(inbox, 20), "fghijklm");
  EXPECT_TRUE(inbox.is_empty());
}

TEST(Inbox, RefusesAPieceThatIsRepeatedOrEarly) {
  Inbox inbox{8};
  ASSERT_TRUE(put(inbox, 0, "ab"));
  EXPECT_FALSE(put(inbox, 0, "ab"));
  EXPECT_FALSE(put(inbox, 3, "d"));
  EXPECT_EQ(read(inbox, 8), "ab");
}

TEST(Inbox, RefusesBytesWithoutCreditAndOwesItOnceTheyAreRead) {
  Inbox inbox{8};
  EXPECT_FALSE(put(inbox, 0, "abcdefghi"));
  ASSERT_TRUE(put(inbox, 0, "abcdefgh"));
  EXPECT_FALSE(inbox.owes_credit());
  read(inbox, 8);
  EXPECT_TRUE(inbox.owes_credit());
  EXPECT_FALSE(put(inbox, 8, "i"));
  inbox.announce();
  EXPECT_FALSE(inbox.owes_credit());
  EXPECT_TRUE(put(inbox, 8, "i"));
}

}  // namespace
}  // namespace relay::ucx
