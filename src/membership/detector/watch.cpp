#include "membership/detector/watch.hpp"

namespace relay::detector {
namespace {

/// So that several checks share one wake-up.
constexpr Duration sweep_grid = 200ms;

/// The last steps of SplitMix64.
std::uint64_t mixed(std::uint64_t bits) {
  bits = (bits ^ (bits >> 30U)) * 0xbf58476d1ce4e5b9U;
  bits = (bits ^ (bits >> 27U)) * 0x94d049bb133111ebU;
  return bits ^ (bits >> 31U);
}

}  // namespace

Time next_sweep(AgentId self, AgentId peer, Duration period, Time now) {
  const auto ticks = static_cast<std::uint64_t>(period.count());
  const Duration place{static_cast<Duration::rep>(mixed(mixed(self) + peer) % ticks)};
  return rounded_up(rounded_up(now + place + 1ns, period) - place, sweep_grid);
}

}  // namespace relay::detector
