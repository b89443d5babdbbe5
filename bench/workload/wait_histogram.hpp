// How long items waited, in buckets about 3% wide, which add up over processes.
#pragma once

#include <algorithm>
#include <bit>
#include <chrono>
#include <cmath>
#include <cstddef>
#include <cstdint>
#include <vector>

namespace bench {

class WaitHistogram {
 public:
  struct Bucket {
    std::uint64_t count = 0;
    std::chrono::nanoseconds longest{0};
  };

  void add(std::chrono::nanoseconds wait) { add(Bucket{1, wait}); }

  /// Takes a bucket of another histogram.
  void add(const Bucket& other) {
    const std::size_t index = index_of(other.longest);
    if (index >= buckets_.size()) buckets_.resize(index + 1);
    buckets_[index].count += other.count;
    buckets_[index].longest = std::max(buckets_[index].longest, other.longest);
    samples_ += other.count;
  }

  const std::vector<Bucket>& buckets() const { return buckets_; }
  std::uint64_t samples() const { return samples_; }

  /// A wait that this share of the samples did not pass. Exact for a share of 1.
  std::chrono::nanoseconds quantile(double share) const {
    const double wanted = std::ceil(share * static_cast<double>(samples_));
    std::uint64_t seen = 0;
    for (const Bucket& bucket : buckets_) {
      seen += bucket.count;
      if (static_cast<double>(seen) >= wanted) return bucket.longest;
    }
    return {};
  }

 private:
  /// The position of the leading bit, then the five bits after it.
  static std::size_t index_of(std::chrono::nanoseconds wait) {
    constexpr int fine_bits = 5;
    const auto length = static_cast<std::uint64_t>(std::max<std::int64_t>(wait.count(), 0));
    const int shift = std::max(static_cast<int>(std::bit_width(length)) - fine_bits - 1, 0);
    return (static_cast<std::size_t>(shift) << fine_bits) + (length >> shift);
  }

  std::vector<Bucket> buckets_;
  std::uint64_t samples_ = 0;
};

}  // namespace bench
