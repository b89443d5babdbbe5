#include "cases.hpp"

namespace cases {
namespace {

struct Node {
  std::uint64_t count;
};

}  // namespace

int keep_wide_nodes(const Arguments& arguments) {
  return keep_nodes<Node>(arguments);
}

}  // namespace cases
