#include "cases.hpp"

namespace cases {
namespace {

struct Node {
  std::uint64_t count;
  RELAY_FIELDS(count)
};

class Sample {
 public:
  Sample() = default;
  float score() const { return score_; }

 private:
  float score_ = 0;
  std::int32_t weight_ = 0;
  RELAY_FIELDS(score_, weight_)
};

}  // namespace

int keep_wide_nodes(const Arguments& arguments) {
  return keep_nodes<Node>(arguments);
}

int keep_real_samples(const Arguments& arguments) {
  return keep_samples<Sample>(arguments);
}

}  // namespace cases
