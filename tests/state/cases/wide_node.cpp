#include "cases.hpp"

namespace cases {
namespace {

struct Node {
  std::uint64_t count;
};

struct Packed {
  std::uint64_t count : 28;
  std::uint64_t position : 36;
};

class Sample {
 public:
  Sample() = default;
  float score() const { return score_; }

 private:
  float score_ = 0;
};

}  // namespace

int keep_wide_bits(const Arguments& arguments) {
  return keep_nodes<Packed>(arguments);
}

int keep_wide_nodes(const Arguments& arguments) {
  return keep_nodes<Node>(arguments);
}

int keep_real_samples(const Arguments& arguments) {
  return keep_samples<Sample>(arguments);
}

}  // namespace cases
