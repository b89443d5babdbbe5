#include "bootstrap/late_files.hpp"

#include <algorithm>
#include <filesystem>
#include <mutex>
#include <set>
#include <utility>

#include "bootstrap/program_build.hpp"

namespace relay::bootstrap {
namespace {

struct Registry {
  std::mutex lock;
  bool has_begun = false;
  std::set<std::string> seen_libraries;
  std::set<LateFile> files;
};

Registry& registry() {
  static Registry only;
  return only;
}

}  // namespace

void begin_late_files() {
  const std::lock_guard held{registry().lock};
  if (std::exchange(registry().has_begun, true)) return;
  for (const auto& [path, digest] : own_libraries_except({}))
    registry().seen_libraries.insert(path);
}

void note_late_module(const std::string& path) {
  if (!is_the_systems(path)) note_late_files({{path, digest_of_file(path)}});
}

void note_late_files(const LateFiles& files) {
  const std::lock_guard held{registry().lock};
  if (registry().has_begun) registry().files.insert(files.begin(), files.end());
}

LateFiles known_late_files() {
  Registry& known = registry();
  const std::lock_guard held{known.lock};
  if (!known.has_begun) return {};
  for (const auto& [path, digest] : own_libraries_except(known.seen_libraries)) {
    known.seen_libraries.insert(path);
    known.files.insert({path, digest});
  }
  return {known.files.begin(), known.files.end()};
}

std::optional<std::string> find_other_version(const LateFiles& files) {
  for (auto file = files.begin(); file != files.end();) {
    const std::string& path = file->path;
    std::error_code ignored;
    if (std::filesystem::is_regular_file(path, ignored) &&
        !std::ranges::binary_search(files, LateFile{path, digest_of_file(path)}))
      return path;
    file = std::ranges::upper_bound(files, path, {}, &LateFile::path);
  }
  return std::nullopt;
}

}  // namespace relay::bootstrap
