// `relay plan`: explains the grid, routes and memory of a job without running it.
#pragma once

#include <CLI/CLI.hpp>

void add_plan_command(CLI::App& app, int& exit_code);
