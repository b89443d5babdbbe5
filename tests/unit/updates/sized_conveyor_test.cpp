// A conveyor of items of any size, in a job of one.
#include "updates/sized_conveyor.hpp"

#include <gtest/gtest.h>

namespace relay {
namespace {

TEST(SizedConveyor, CountsAnEpochOnlyOnceItIsDone) {
  SizedConveyor conveyor{Job::join({.may_run_alone = true}),
                         /*max_item_bytes=*/1 << 20,
                         {},
                         /*assembly_bytes=*/1 << 16};
  conveyor.begin(Ending::when_closed);
  while (conveyor.advance(true) == Status::working) {
    ASSERT_EQ(conveyor.statistics().epochs_done, 0);
  }
  EXPECT_EQ(conveyor.statistics().epochs_done, 1);
}

}  // namespace
}  // namespace relay
