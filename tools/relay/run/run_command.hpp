// `relay run`: starts this host's share of a job, and sees it to its end.
#pragma once

#include <CLI/CLI.hpp>
#include <span>

namespace relay::tool {

/// `arguments` is all of argv, because the parser would alter some of PROGRAM's.
void add_run_command(CLI::App& app, int& exit_code, std::span<char* const> arguments);

}  // namespace relay::tool
