#include "os/core_placement.hpp"

#include <algorithm>
#include <map>

namespace relay::os {
namespace {

std::map<int, std::vector<Core>> by_domain(std::span<const Core> cores) {
  std::map<int, std::vector<Core>> domains;
  for (const Core& core : cores) domains[core.numa_domain].push_back(core);
  return domains;
}

}  // namespace

std::vector<Core> place_processes(std::span<const Core> cores, int process_count) {
  std::vector<Core> places;
  std::size_t cores_so_far = 0;
  for (auto& [domain, own] : by_domain(cores)) {
    std::ranges::stable_sort(own, {}, &Core::thread);
    cores_so_far += own.size();
    const std::size_t end = (process_count * cores_so_far + cores.size() - 1) / cores.size();
    for (std::size_t turn = 0; places.size() < end; ++turn)
      places.push_back(own[turn % own.size()]);
  }
  return places;
}

bool should_bind_to_domains(std::span<const Core> cores, int process_count) {
  const auto domains = by_domain(cores);
  const auto has_exact_share = [&](const auto& domain) {
    return process_count * domain.second.size() % cores.size() == 0;
  };
  return domains.size() > 1 && 2L * process_count >= std::ssize(cores) &&
         std::ranges::all_of(domains, has_exact_share);
}

std::vector<int> cores_in_domain(std::span<const Core> cores, int numa_domain) {
  std::vector<int> numbers;
  for (const Core& core : cores) {
    if (core.numa_domain == numa_domain) numbers.push_back(core.number);
  }
  return numbers;
}

}  // namespace relay::os
