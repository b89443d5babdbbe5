// All that relay-bench prints or writes, for people and for programs.
#pragma once

#include <cstdint>
#include <filesystem>
#include <string_view>

#include "relay/job.hpp"
#include "relay_bench/outcome.hpp"
#include "relay_bench/settings.hpp"

namespace bench {

/// A line on standard error.
void print_notice(std::string_view text);

/// What is about to run. With --json it goes to standard error.
void print_heading(const relay::Job& job, const Settings& settings, std::uint64_t seed);

/// The job's result: one line of JSON, or a few for a person.
void print_outcome(const Settings& settings, const Outcome& outcome);

/// Writes DIRECTORY/RANK.json, which a reader sees whole or not at all.
void write_report(const std::filesystem::path& directory, const Outcome& outcome);

}  // namespace bench
