#include "run/topology.hpp"

#ifdef RELAY_HAS_HWLOC
#include <hwloc.h>
#endif

#include <memory>

#include "os/descriptor.hpp"

namespace relay::tool {

std::vector<os::Core> locate_cores(std::span<const int> numbers) {
  std::vector<os::Core> cores;
  cores.reserve(numbers.size());
  for (const int number : numbers) cores.push_back({number});

#ifdef RELAY_HAS_HWLOC
  constexpr const char* action = "read this host's topology (--no-pin does without it)";
  hwloc_topology* topology = nullptr;
  if (hwloc_topology_init(&topology) != 0) os::throw_system_error(action);
  const std::unique_ptr<hwloc_topology, void (*)(hwloc_topology*)> owner{topology,
                                                                         hwloc_topology_destroy};
  // Otherwise it runs on every core in turn, which is slow on a busy machine.
  hwloc_topology_set_flags(topology, HWLOC_TOPOLOGY_FLAG_DONT_CHANGE_BINDING);
  if (hwloc_topology_load(topology) != 0) os::throw_system_error(action);
  for (os::Core& core : cores) {
    const hwloc_obj* const unit = hwloc_get_pu_obj_by_os_index(topology, core.number);
    // It misses cores where it can't read /sys. That is no reason to refuse a job.
    if (unit == nullptr) continue;
    core.numa_domain = hwloc_bitmap_first(unit->nodeset);
    core.thread = unit->parent->type == HWLOC_OBJ_CORE ? static_cast<int>(unit->sibling_rank) : 0;
  }
#endif
  return cores;
}

}  // namespace relay::tool
