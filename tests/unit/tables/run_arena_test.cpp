// Runs share pages, and still take little more than their own bytes.
#include "relay/updates/detail/run_arena.hpp"

#include <gtest/gtest.h>
#include <sys/mman.h>
#include <unistd.h>

#include <algorithm>
#include <vector>

namespace relay::detail {
namespace {

bool is_resident(std::byte* place) {
  const auto page_bytes = static_cast<std::size_t>(::sysconf(_SC_PAGESIZE));
  unsigned char state = 0;
  std::byte* const page = place - reinterpret_cast<std::uintptr_t>(place) % page_bytes;
  return ::mincore(page, page_bytes, &state) == 0 && (state & 1) != 0;
}

TEST(RunArena, ARunThatOutlastsItsNeighboursKeepsOnlyItsOwnPages) {
  constexpr std::size_t run_bytes = 150'000;
  constexpr std::size_t count = 400;
  constexpr std::byte mark{7};
  RunArena arena;
  std::vector<std::shared_ptr<std::byte>> runs;
  std::vector<std::byte*> middles;
  while (runs.size() < count) {
    std::byte* const start = runs.emplace_back(arena.allocate(run_bytes)).get();
    std::fill_n(start, run_bytes, mark);
    middles.push_back(start + run_bytes / 2);
  }
  for (std::size_t index = 0; index < count; ++index) {
    if (index % 10 != 0) runs[index].reset();
  }
  EXPECT_LT(std::ranges::count_if(middles, is_resident), count / 3);
  for (std::size_t index = 0; index < count; index += 10)
    EXPECT_EQ(std::count(runs[index].get(), runs[index].get() + run_bytes, mark), run_bytes);
}

}  // namespace
}  // namespace relay::detail
