// The libraries and modules that this process has loaded, before it joined and since. The agents
// compare the first, and commits and catch-ups the rest. Nothing is compared or reported unless
// begin_late_files() has been called. See journal/1950-files-that-are-loaded-late.md.
#pragma once

#include <cstdint>
#include <optional>
#include <string>

#include "bootstrap/file_versions.hpp"
#include "bootstrap/loaded_files.hpp"

namespace relay::bootstrap {

/// For an interpreter: where its script is. Paths below that are compared from there on.
void note_program_folder(const std::string& folder);
/// An interpreter runs this module, which goes by its whole path if it has no name. Unless
/// `is_as_its_file`, it has that digest only in memory.
void note_module(const std::string& name, const std::string& path, std::uint64_t digest,
                 bool is_as_its_file);
/// It has run a module whose file has changed since.
void note_unknown_module(const std::string& name, const std::string& path);
/// An interpreter loads that library as the module of this name, or as one of its own if that is
/// empty.
void name_library(const std::string& path, const std::string& name);

/// For libraries that may be closed before the next comparison. The dlclose() of a program that is
/// linked with Relay calls it. Without the memory for that, they go unnoticed.
void note_open_libraries() noexcept;
/// For a newcomer, which then notes no such library: it can't tell which the job has made. Its
/// catch-up has compared the files of those that the job knows.
void note_late_arrival();

/// Returns what this process has loaded so far. Whatever follows the first call is late. Throws
/// MisuseError after note_unknown_module().
LoadedFiles begin_late_files();

/// Whether it has loaded any since it joined, or since the last comparison that passed.
bool has_uncompared_files();
FileReport own_file_report();
/// The comparison has passed, and had that of this process in it.
void note_comparison(const FileReport& own, FileVersions of_the_job);

/// Its own and the job's. A newcomer has yet to load those, so it looks at their files.
FileVersions known_late_files();
/// A path at which this host has a file that is none of those versions.
std::optional<std::string> find_other_version(const FileVersions& files);

}  // namespace relay::bootstrap
