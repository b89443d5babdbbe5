// Turns a process that was started alone into a job on the cores of its host.
#pragma once

#include <span>

#include "settings.hpp"

namespace kmer {

/// Replaces this process with `relay run` of the same command line. The launcher is the one beside
/// this program, or else on the PATH. Returns if one process is enough, or there is no launcher.
void launch_on_this_host(const Settings& settings, std::span<char* const> arguments);

}  // namespace kmer
