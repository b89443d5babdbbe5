#include "os/cores.hpp"

#include <sched.h>
#include <unistd.h>

#include <array>
#include <fstream>
#include <string>

#include "os/address.hpp"
#include "os/descriptor.hpp"
#include "os/text.hpp"

namespace relay::os {
namespace {

/// Linux allows 8,192 cores, and one cpu_set_t holds 1,024.
constexpr int max_cores = 8192;
using CoreSet = std::array<cpu_set_t, max_cores / CPU_SETSIZE>;

}  // namespace

std::vector<int> allowed_cores() {
  CoreSet set{};
  if (::sched_getaffinity(0, sizeof set, set.data()) != 0) throw_system_error("list the cores");
  std::vector<int> cores;
  for (int core = 0; core < max_cores; ++core) {
    if (CPU_ISSET_S(core, sizeof set, set.data())) cores.push_back(core);
  }
  return cores;
}

int online_cores() {
  return static_cast<int>(::sysconf(_SC_NPROCESSORS_ONLN));
}

std::size_t largest_cache_bytes() {
  constexpr std::size_t usual_bytes = 32 << 20;
  // Not sysconf(), which on AMD processors adds up the separate caches of the whole socket.
  auto file = in_plain_locale(std::ifstream{"/sys/devices/system/cpu/cpu0/cache/index3/size"});
  std::size_t kib = 0;
  return file >> kib && kib > 0 ? kib << 10 : usual_bytes;
}

void bind_to_cores(const std::vector<int>& cores) {
  CoreSet set{};
  for (const int core : cores) CPU_SET_S(core, sizeof set, set.data());
  ::sched_setaffinity(0, sizeof set, set.data());
}

std::uint64_t cores_key() {
  const auto hash = [](const std::string& text) -> std::uint64_t {
    return static_cast<std::uint32_t>(std::hash<std::string>{}(text));
  };
  return hash(name_of_ports()) << 32 | hash(concat(machine_name(), list_numbers(allowed_cores())));
}

}  // namespace relay::os
