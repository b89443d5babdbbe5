// `relay drain` and `relay evict`: they take hosts out of a running job.
#pragma once

#include <CLI/CLI.hpp>

namespace relay::tool {

void add_order_commands(CLI::App& app);

}  // namespace relay::tool
