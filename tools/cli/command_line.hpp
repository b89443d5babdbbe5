// How all of Relay's programs read their flags: with CLI11, but with numbers read as the library
// reads those of its variables. CLI11 alone takes 010 for 8, and -1 for a huge unsigned number.
#pragma once

#include <CLI/CLI.hpp>
#include <cstdint>

namespace relay::cli {

/// Call this in place of app.parse(). It covers every numeric option of the program and of its
/// subcommands. It knows them by CLI11's names for their types, so to give a number another name in
/// the help, use option_text() and not type_name().
void parse(CLI::App& app, int argc, char** argv);

/// Whether this process is to print a mistake on its command line. One on each host does, since
/// each host may have a command of its own, and files of its own.
bool speaks_for_host();

/// A check, whose message says what a good value is.
CLI::Validator whole_number(std::int64_t least, std::int64_t most);

/// A transform, which lets K, M or G follow a number of bytes.
CLI::Validator bytes();

/// A check that refuses an address, as a Checkpoints would once the job has started.
CLI::Validator directory_for_commits();

}  // namespace relay::cli
