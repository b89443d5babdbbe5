// Records that pass through a stage reach the link's room unaltered.
#include "porter/stage.hpp"

#include <gtest/gtest.h>

#include <vector>

#include "relay/base/window.hpp"

namespace relay {
namespace {

constexpr std::byte untouched{0xee};

std::byte byte_at(std::size_t place) {
  return static_cast<std::byte>(place % 199);
}

/// Writes records as a push does, slack included, and returns where the last window was left.
const std::byte* write_through(Stage& stage, std::span<std::byte> room, std::size_t record_bytes,
                               std::size_t total_bytes) {
  std::span<std::byte> window = stage.open(room, record_bytes);
  for (std::size_t written = 0; written < total_bytes;) {
    if (window.empty()) window = stage.refill(window.data());
    EXPECT_EQ(stage.filled_bytes(window.data()), written);
    for (std::size_t at = 0; at < record_bytes; ++at) window[at] = byte_at(written++);
    window = window.subspan(record_bytes);
    std::fill_n(window.data(), detail::window_slack_bytes, std::byte{0xff});
  }
  if (total_bytes == room.size()) {
    window = stage.refill(window.data());
    EXPECT_TRUE(window.empty());
  }
  return window.data();
}

TEST(Stage, PutsExactlyWhatWasWrittenIntoTheRoomAtAnyAlignment) {
  for (const std::size_t record_bytes : {1, 16, 17, 63, 130, 512}) {
    const std::size_t room_bytes = 5000 / record_bytes * record_bytes;
    for (const std::size_t total_bytes :
         {record_bytes, 2100 / record_bytes * record_bytes, room_bytes}) {
      for (std::size_t start = 0; start < 64; ++start) {
        std::vector<std::byte> memory(start + room_bytes + 64, untouched);
        std::vector<std::byte> expected = memory;
        for (std::size_t at = 0; at < total_bytes; ++at) expected[start + at] = byte_at(at);

        Stage stage;
        const auto room = std::span{memory}.subspan(start, room_bytes);
        stage.close(write_through(stage, room, record_bytes, total_bytes));
        ASSERT_TRUE(memory == expected) << record_bytes << ' ' << total_bytes << ' ' << start;
      }
    }
  }
}

}  // namespace
}  // namespace relay
