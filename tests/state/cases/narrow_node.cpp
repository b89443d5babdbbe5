#include "cases.hpp"

namespace cases {
namespace {

struct Node {
  std::uint32_t count;
};

struct Packed {
  std::uint64_t count : 24;
  std::uint64_t position : 40;
};

class Sample {
 public:
  Sample() = default;
  std::int32_t score() const { return score_; }

 private:
  std::int32_t score_ = 0;
};

}  // namespace

int keep_narrow_bits(const Arguments& arguments) {
  return keep_nodes<Packed>(arguments);
}

int keep_narrow_nodes(const Arguments& arguments) {
  return keep_nodes<Node>(arguments);
}

int keep_whole_samples(const Arguments& arguments) {
  return keep_samples<Sample>(arguments);
}

}  // namespace cases
