// `relay status`: what a running job is doing.
#pragma once

#include <CLI/CLI.hpp>

void add_status_command(CLI::App& app);
