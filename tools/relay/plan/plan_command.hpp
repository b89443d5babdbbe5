// `relay plan`: explains the grid, routes and memory of a job without running it.
#pragma once

#include <CLI/CLI.hpp>

namespace relay::tool {

void add_plan_command(CLI::App& app);

}  // namespace relay::tool
