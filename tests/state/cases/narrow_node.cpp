#include "cases.hpp"

namespace cases {
namespace {

struct Node {
  std::uint32_t count;
};

}  // namespace

int keep_narrow_nodes(const Arguments& arguments) {
  return keep_nodes<Node>(arguments);
}

}  // namespace cases
