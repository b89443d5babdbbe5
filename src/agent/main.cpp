// The program that the library carries within it: see job/agent_launch.hpp.
#include <exception>

#include "agent/side_process.hpp"

int main() {
  try {
    return relay::run_side_process();
  } catch (const std::exception&) {
    return 1;
  }
}
