// `relay report`: merges the statistics of a run into one HTML page, or into JSON.
#pragma once

#include <CLI/CLI.hpp>

namespace relay::tool {

void add_report_command(CLI::App& app);

}  // namespace relay::tool
