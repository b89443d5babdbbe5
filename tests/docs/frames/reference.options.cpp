// A program around the reference's sample of options.
#include <cassert>
#include <chrono>
#include <relay/relay.hpp>

int main() {
#include "options.inc"

  assert(conveyor.statistics().memory_bound_bytes <= 2 << 20);
}
