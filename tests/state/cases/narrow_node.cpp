#include "cases.hpp"

namespace cases {
namespace {

struct Node {
  std::uint32_t count;
};

class Sample {
 public:
  Sample() = default;
  std::int32_t score() const { return score_; }

 private:
  std::int32_t score_ = 0;
};

}  // namespace

int keep_narrow_nodes(const Arguments& arguments) {
  return keep_nodes<Node>(arguments);
}

int keep_whole_samples(const Arguments& arguments) {
  return keep_samples<Sample>(arguments);
}

}  // namespace cases
