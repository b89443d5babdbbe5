// `relay report`: turns a statistics file into one HTML page.
#pragma once

#include <CLI/CLI.hpp>

namespace relay::tool {

void add_report_command(CLI::App& app);

}  // namespace relay::tool
