// `relay inspect`: lists what a directory of commits holds, and verifies it.
#pragma once

#include <CLI/CLI.hpp>

namespace relay::tool {

void add_inspect_command(CLI::App& app);

}  // namespace relay::tool
