// `relay status`: what a running job is doing.
#pragma once

#include <CLI/CLI.hpp>

namespace relay::tool {

void add_status_command(CLI::App& app);

}  // namespace relay::tool
