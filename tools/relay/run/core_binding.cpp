#include "run/core_binding.hpp"

#include "run/topology.hpp"

namespace relay::tool {

std::vector<std::vector<int>> choose_bindings(const RunOptions& options,
                                              const bootstrap::Placement& placement,
                                              std::span<const int> allowed_cores) {
  std::vector<std::vector<int>> bindings(options.process_count + options.spare_count);
  const bool is_only_launcher = placement.core_sharers == options.process_count;
  if (!options.pin.value_or(is_only_launcher)) return bindings;

  const std::vector<os::Core> cores = locate_cores(allowed_cores);
  // With a core for each and none to spare, moving a process can only put it beside another.
  const bool pins = options.pin.value_or(options.process_count == std::ssize(cores));
  if (!pins && !os::should_bind_to_domains(cores, options.process_count)) return bindings;

  const std::vector<os::Core> places = os::place_processes(cores, placement.core_sharers);
  std::size_t turn = placement.earlier_core_sharers;
  for (std::vector<int>& binding : bindings) {
    const os::Core& core = turn < places.size() ? places[turn] : cores[turn % cores.size()];
    binding = pins ? std::vector{core.number} : os::cores_in_domain(cores, core.numa_domain);
    ++turn;
  }
  return bindings;
}

}  // namespace relay::tool
