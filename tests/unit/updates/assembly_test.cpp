// Items of variable size are put together again within a budget.
#include "updates/assembly.hpp"

#include <gtest/gtest.h>

#include <algorithm>

#include "relay/base/error.hpp"

namespace relay {
namespace {

constexpr std::size_t mib = 1 << 20;

TEST(Assembly, CellsOf4096SendersAtOnceStayApartWithinTheBudget) {
  constexpr int senders = 4096;
  Assembly assembly{senders, mib, 4 * mib};
  EXPECT_LT(assembly.memory_bytes(), 4 * mib + 16 * senders);

  struct Sender {
    std::vector<std::byte> item;
    Hall hall = no_hall;
    Cutter cutter;
    bool is_finished = false;
  };
  std::vector<Sender> all(senders);
  for (int rank = 0; rank < senders; ++rank) {
    all[rank].item.assign(rank % (assembly.room_bytes() + 40), static_cast<std::byte>(rank));
  }
  for (int finished = 0; finished < senders;) {
    for (int rank = 0; rank < senders; ++rank) {
      Sender& sender = all[rank];
      if (sender.is_finished) continue;
      if (sender.item.size() > assembly.room_bytes() && sender.hall == no_hall) {
        sender.hall = assembly.find_hall(sender.item.size()).value_or(no_hall);
        if (sender.hall == no_hall) continue;
        assembly.lend_hall(sender.hall, sender.item.size());
      }
      const auto whole = assembly.add(rank, sender.cutter.front(sender.item, sender.hall));
      sender.is_finished = sender.cutter.pop(sender.item.size());
      ASSERT_EQ(whole.has_value(), sender.is_finished);
      if (!whole) continue;
      ASSERT_TRUE(std::ranges::equal(*whole, sender.item));
      ++finished;
    }
  }
}

TEST(Assembly, LendsOnlyAsMuchAsAnItemNeeds) {
  Assembly assembly{4096, mib, 4 * mib};
  int lent = 0;
  for (; const auto hall = assembly.find_hall(4096); ++lent) assembly.lend_hall(*hall, 4096);
  EXPECT_EQ(lent, 2 * mib / 4096);
}

TEST(Assembly, NeedsNoHallsWhenTheLargestItemFitsEveryRoom) {
  EXPECT_FALSE((Assembly{32, 1024, 32 * 1024}.has_halls()));
  EXPECT_TRUE((Assembly{33, 1024, 32 * 1024}.has_halls()));
  EXPECT_FALSE((Assembly{4096, 0, 0}.has_halls()));
}

TEST(Assembly, RejectsAnItemThatHasNoRoom) {
  Assembly assembly{2, 1000, 400};
  const std::vector<std::byte> item(1025);
  EXPECT_THROW(assembly.add(0, Cutter{}.front(item, 0)), MisuseError);
  EXPECT_THROW(assembly.add(0, Cutter{}.front(std::span{item}.first(101), no_hall)), MisuseError);
  EXPECT_THROW(assembly.add(0, Cutter{}.front(std::span{item}.first(101), 1000)), MisuseError);
  EXPECT_THROW(assembly.find_hall(item.size()), MisuseError);
}

TEST(Assembly, RejectsAnItemBeyondTheBoundEvenIfAHallCouldHoldIt) {
  Assembly assembly{8, 1000, 4000};
  const std::vector<std::byte> item(1001);
  EXPECT_THROW(assembly.find_hall(item.size()), MisuseError);
  EXPECT_THROW(assembly.add(0, Cutter{}.front(item, 0)), MisuseError);
}

}  // namespace
}  // namespace relay
