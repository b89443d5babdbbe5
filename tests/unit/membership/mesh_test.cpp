// When the mesh calls. tests/unit/agent/ has it on sockets, and tests/sim/ in whole jobs.
#include "membership/mesh.hpp"

#include <gtest/gtest.h>

#include "jobs.hpp"

namespace relay::test {
namespace {

TEST(Mesh, CallsAtOnceOnAHostThatHasJustBooted) {
  struct CountingNetwork : NoNetwork {
    std::unique_ptr<Connection> dial(const AgentAddress&) override {
      ++calls;
      return nullptr;
    }
    int calls = 0;
  } network;
  Mesh mesh{network, {1}, 24h};
  const Time now = Time{} + 1min;
  mesh.add({2}, now);
  mesh.step({}, now);
  EXPECT_EQ(network.calls, 1);
}

}  // namespace
}  // namespace relay::test
