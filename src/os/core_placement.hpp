// Which cores each of a machine's processes gets. Pure functions.
#pragma once

#include <span>
#include <vector>

namespace relay::os {

/// What Linux calls a CPU.
struct Core {
  int number = 0;
  int numa_domain = 0;
  /// Among the hardware threads of its physical core, from 0.
  int thread = 0;
};

/// A core for each process. Each domain gets consecutive processes, in proportion to its cores,
/// since those exchange the most. There they go round robin, to second threads last.
std::vector<Core> place_processes(std::span<const Core> cores, int process_count);

/// Whether to keep processes in their domains, without pinning them. There must be several, all
/// loaded alike. With fewer processes than half the cores, they may have threads or company.
bool should_bind_to_domains(std::span<const Core> cores, int process_count);

std::vector<int> cores_in_domain(std::span<const Core> cores, int numa_domain);

}  // namespace relay::os
