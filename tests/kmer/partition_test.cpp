// The homes of minimizers, after more regroups than a test of real processes has time for.
#include "count/partition.hpp"

#include <gtest/gtest.h>

#include <cstdint>

namespace kmer {
namespace {

TEST(KmerPartition, RunsOutOfRoomBeforeABucketsNumberWraps) {
  constexpr int usual_most_regroups = 20;
  for (const std::uint64_t bases : {std::uint64_t{1000}, std::uint64_t{1} << 40}) {
    Partition partition;
    int layers = 0;
    for (; partition.has_room_for_a_layer(); ++layers) {
      const int first_bucket = partition.buckets_per_rank();
      partition.renumber({});
      partition.add_layer(0, 2, bases);
      for (Minimizer minimizer = 0; minimizer < 100; ++minimizer) {
        ASSERT_GE(partition.home_of(minimizer).bucket, first_bucket) << "in layer " << layers;
      }
    }
    EXPECT_GT(layers, usual_most_regroups);
  }
}

}  // namespace
}  // namespace kmer
