#include "run/topology.hpp"

#include <dlfcn.h>

#include <fstream>
#include <map>
#include <memory>
#include <string>

#if __has_include(<hwloc.h>)
#include <hwloc.h>
#endif

#include "os/environment.hpp"
#include "os/log.hpp"
#include "relay/base/error.hpp"

namespace relay::tool {
namespace {

bool may_have_several_domains() {
  if (os::text_from_environment("HWLOC_SYNTHETIC") || os::text_from_environment("HWLOC_XMLFILE"))
    return true;
  std::string domains;
  std::ifstream{"/sys/devices/system/node/has_cpu"} >> domains;
  return domains.find_first_of(",-") != std::string::npos;
}

#if defined(HWLOC_API_VERSION) && HWLOC_API_VERSION >> 16 == 2

template <typename Function>
Function* hwloc_function(const char* name) {
  static void* const library = ::dlopen("libhwloc.so.15", RTLD_NOW);
  void* const symbol = library != nullptr ? ::dlsym(library, name) : nullptr;
  if (symbol == nullptr) throw Error("hwloc 2 is not installed");
  return reinterpret_cast<Function*>(symbol);
}

void ask_hwloc(std::vector<os::Core>& cores) {
  auto* const init = hwloc_function<decltype(hwloc_topology_init)>("hwloc_topology_init");
  auto* const load = hwloc_function<decltype(hwloc_topology_load)>("hwloc_topology_load");
  auto* const destroy = hwloc_function<decltype(hwloc_topology_destroy)>("hwloc_topology_destroy");
  auto* const depth_of = hwloc_function<decltype(hwloc_get_type_depth)>("hwloc_get_type_depth");
  auto* const object = hwloc_function<decltype(hwloc_get_obj_by_depth)>("hwloc_get_obj_by_depth");
  auto* const first_of = hwloc_function<decltype(hwloc_bitmap_first)>("hwloc_bitmap_first");

  hwloc_topology* topology = nullptr;
  if (init(&topology) != 0) throw Error("hwloc could not start");
  const std::unique_ptr<hwloc_topology, void (*)(hwloc_topology*)> owner{topology, destroy};
  if (load(topology) != 0) throw Error("hwloc could not read the topology");

  std::map<int, const hwloc_obj*> units;
  for (const hwloc_obj* unit = object(topology, depth_of(topology, HWLOC_OBJ_PU), 0);
       unit != nullptr; unit = unit->next_cousin) {
    units[static_cast<int>(unit->os_index)] = unit;
  }
  for (const os::Core& core : cores) {
    if (!units.contains(core.number)) throw Error(concat("hwloc knows no core ", core.number));
  }
  for (os::Core& core : cores) {
    const hwloc_obj& unit = *units.at(core.number);
    core.numa_domain = first_of(unit.nodeset);
    core.thread = unit.parent->type == HWLOC_OBJ_CORE ? static_cast<int>(unit.sibling_rank) : 0;
  }
}

#else

void ask_hwloc(std::vector<os::Core>& /*cores*/) {
  throw Error("`relay` was built without the headers of hwloc 2");
}

#endif

}  // namespace

std::vector<os::Core> locate_cores(std::span<const int> numbers) {
  std::vector<os::Core> cores;
  cores.reserve(numbers.size());
  for (const int number : numbers) cores.push_back({number});
  try {
    if (may_have_several_domains()) ask_hwloc(cores);
  } catch (const Error& error) {
    os::log(os::LogLevel::info, "processes are not placed by NUMA domain: ", error.what());
  }
  return cores;
}

}  // namespace relay::tool
