// Keys that are pushed in groups leave the windows just as single pushes do.
#include "relay/updates/detail/narrow_ones.hpp"

#include <gtest/gtest.h>

#include <array>
#include <random>
#include <vector>

namespace relay::detail {
namespace {

constexpr unsigned links = 3;

/// Narrow windows with room for so many records each. The last has that constant.
struct Windows {
  Windows(std::size_t tag_bytes, std::size_t records, std::uint64_t last_constant) {
    const unsigned targets = tag_bytes == 0 ? links : 2 * links;
    for (unsigned target = 0; target < targets; ++target) {
      turns.push_back({static_cast<std::uint16_t>(target % links), static_cast<Tag>(target + 1)});
    }
    for (unsigned link = 0; link < links; ++link) {
      std::byte* const start = bytes[link].data();
      windows[link] = {start, start, start + records * (word_bytes + tag_bytes), 1};
    }
    windows.back().constant = last_constant;
    state = {turns.data(), windows.data(), sizeof(WordPair) + tag_bytes, targets,
             tag_bytes == 0 ? targets : 0};
  }

  std::size_t push_singly(const std::uint64_t* keys, const Rank* owners, std::size_t left) const {
    for (; left > 0; --left) {
      const WordPair one{keys[left - 1], 1};
      if (!try_push(state, static_cast<unsigned>(owners[left - 1]), &one, sizeof one)) break;
    }
    return left;
  }

  std::ptrdiff_t filled(unsigned link) const { return windows[link].next - bytes[link].data(); }

  std::array<std::array<std::byte, 1024>, links> bytes{};
  std::array<WriteWindow, links> windows;
  std::vector<Turn> turns;
  PushState state;
};

TEST(NarrowOnes, AgreeWithSinglePushesUpToAFullWindowAnEscapeOrAnotherConstant) {
  std::mt19937_64 random{1};  // NOLINT(cert-msc32-c,cert-msc51-cpp)
  for (int trial = 0; trial < 3000; ++trial) {
    const std::size_t tag_bytes = random() % 3;
    const std::size_t records = random() % 30;
    const std::uint64_t last_constant = random() % 8 == 0 ? 2 : 1;
    Windows grouped{tag_bytes, records, last_constant};
    Windows single{tag_bytes, records, last_constant};
    std::vector<std::uint64_t> keys(random() % 60);
    std::vector<Rank> owners;
    for (std::uint64_t& key : keys) {
      key = random() % 100 == 0 ? escape_word : random();
      owners.push_back(static_cast<Rank>(random() % grouped.state.targets));
    }

    const std::size_t left =
        push_narrow_ones(grouped.state, keys.data(), owners.data(), keys.size());
    const std::size_t refused = single.push_singly(keys.data(), owners.data(), keys.size());
    ASSERT_LT(left, refused + 4);
    ASSERT_EQ(grouped.push_singly(keys.data(), owners.data(), left), refused);
    ASSERT_EQ(grouped.bytes, single.bytes);
    for (unsigned link = 0; link < links; ++link)
      ASSERT_EQ(grouped.filled(link), single.filled(link));
  }
}

}  // namespace
}  // namespace relay::detail
