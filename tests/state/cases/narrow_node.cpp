#include "cases.hpp"

namespace cases {
namespace {

struct Node {
  std::uint32_t count;
  RELAY_FIELDS(count)
};

class Sample {
 public:
  Sample() = default;
  std::int32_t score() const { return score_; }

 private:
  std::int32_t score_ = 0;
  float weight_ = 0;
  RELAY_FIELDS(score_, weight_)
};

}  // namespace

int keep_narrow_nodes(const Arguments& arguments) {
  return keep_nodes<Node>(arguments);
}

int keep_whole_samples(const Arguments& arguments) {
  return keep_samples<Sample>(arguments);
}

}  // namespace cases
