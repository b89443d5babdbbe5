#include "clashes.hpp"

#include <fmt/format.h>

#include <CLI/Error.hpp>
#include <algorithm>
#include <cstdlib>
#include <filesystem>
#include <functional>

#include "output/destination.hpp"
#include "output/names.hpp"
#include "output/part_names.hpp"

namespace kmer {
namespace {

namespace fs = std::filesystem;

/// Files are compared, and not paths, since one folder may be mounted in two places.
struct Place {
  explicit Place(const std::string& given) : path(given), file(FileVersion::at(given)) {
    fs::path destination = given;
    try {
      destination = destination_of(given);
    } catch (const std::runtime_error&) {
      // Whoever opens it says so. Not every process does.
    }
    name = destination.filename();
    folder = FileVersion::at(destination.parent_path());
  }

  bool shares_folder_with(const Place& other) const {
    return folder && other.folder && folder->is_same_file(*other.folder);
  }

  bool is_same_as(const Place& other) const {
    if (file && other.file) return file->is_same_file(*other.file);
    return name == other.name && shares_folder_with(other);
  }

  /// A rename onto one hard link leaves the others as they are.
  bool is_another_link_than(const Place& other) const {
    std::error_code unreachable;
    return (name != other.name || !shares_folder_with(other)) &&
           fs::hard_link_count(path, unreachable) > 1;
  }

  std::string path;
  std::optional<FileVersion> file;
  std::optional<FileVersion> folder;
  std::string name;
};

/// Of any edition and rank, since the parts of an older result are removed.
void refuse_overwriting_by_parts(const std::string& path, const std::vector<Place>& taken) {
  const Place manifest{manifest_name(path)};
  const Place beside{path + ".part"};
  const std::string file = fs::path{path}.filename();
  for (const Place& other : taken) {
    const bool is_part = other.shares_folder_with(beside) && tag_of(file, other.name);
    if (is_part || other.is_same_as(manifest)) {
      throw CLI::ValidationError(fmt::format("--parts would overwrite {}. Rename it", other.path));
    }
  }
}

}  // namespace

void refuse_overwriting(const Settings& settings) {
  std::vector<Place> taken(settings.reads.begin(), settings.reads.end());
  for (const std::string& list : settings.lists) taken.emplace_back(list);
  if (!settings.reference.empty()) taken.emplace_back(settings.reference);
  const std::size_t inputs = taken.size();
  for (const auto& path : {settings.histogram_path, settings.plot_path, settings.result_path}) {
    if (path.empty()) continue;
    const Place output{names_standard_output(path) ? "/dev/stdout" : path};
    for (std::size_t index = 0; index < taken.size(); ++index) {
      const bool is_input = index < inputs;
      if (output.is_same_as(taken[index]) &&
          (is_input || !output.is_another_link_than(taken[index]))) {
        throw CLI::ValidationError(path + " would overwrite an input or another output");
      }
    }
    taken.push_back(output);
  }
  if (const char* const path = std::getenv("RELAY_STATS"); path != nullptr && *path != '\0') {
    const Place statistics{path};
    if (std::ranges::any_of(taken, std::bind_front(&Place::is_same_as, &statistics))) {
      throw CLI::ValidationError(fmt::format(
          "the statistics (--stats, RELAY_STATS) would overwrite {}, an input or an output", path));
    }
    taken.push_back(statistics);
  }
  if (settings.writes_parts && !settings.result_path.empty()) {
    refuse_overwriting_by_parts(settings.result_path, taken);
  }
}

}  // namespace kmer
