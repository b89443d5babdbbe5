#include "bootstrap/late_files.hpp"

#include <dlfcn.h>
#include <sys/stat.h>

#include <algorithm>
#include <ctime>
#include <exception>
#include <filesystem>
#include <map>
#include <mutex>
#include <numeric>
#include <set>
#include <utility>

#include "bootstrap/program_build.hpp"
#include "os/address.hpp"
#include "os/lasting.hpp"
#include "os/text.hpp"
#include "relay/base/error.hpp"

namespace relay::bootstrap {
namespace {

namespace fs = std::filesystem;

/// Empty if it is gone.
fs::path real_path(const char* link) {
  std::error_code gone;
  return fs::read_symlink(link, gone);
}

struct Registry {
  /// Hosts may have the program or its work in different folders. So this is the path from the
  /// nearer of those, if it lies below one.
  std::string place_of(const fs::path& whole_path) const {
    std::string place = whole_path;
    for (const fs::path& folder : {first_working_folder, program_folder}) {
      const std::string rest = whole_path.lexically_relative(folder);
      if (!rest.empty() && !rest.starts_with("../") && rest.size() < place.size()) place = rest;
    }
    return place;
  }

  /// Plugins that are opened by their paths may well share a file name. Any that is loaded at the
  /// join counts as linked.
  void note(const Library& library, bool is_linked) {
    const bool goes_by_name = is_linked || library.is_searched_for;
    const std::string usual =
        goes_by_name ? library.whole_path.filename().string() : place_of(library.whole_path);
    const std::string& name = names_of_libraries.try_emplace(library.path, usual).first->second;
    if (!name.empty()) note(name, library.path, library.digest, /*is_as_its_file=*/true);
  }

  void note(const std::string& name, const std::string& path, std::uint64_t digest,
            bool is_as_its_file) {
    std::vector<FileVersion>& versions = by_name_and_path[{name, path}];
    if (!versions.empty() && versions.back().digest == digest) return;
    std::erase_if(versions, [&](const FileVersion& old) { return old.digest == digest; });
    for (FileVersion& old : versions) old.is_replaced = true;
    versions.push_back({has_begun && is_as_its_file ? path : "", name, digest});
    is_compared = false;
  }

  FileVersions own() const {
    FileVersions all;
    for (const auto& [key, versions] : by_name_and_path)
      all.insert(all.end(), versions.begin(), versions.end());
    std::ranges::sort(all);
    return all;
  }

  std::mutex lock;
  std::map<std::pair<std::string, std::string>, std::vector<FileVersion>> by_name_and_path;
  /// Empty for those that are exempt.
  std::map<std::string, std::string> names_of_libraries;
  /// By their paths. Only the join shows which of them stay open.
  std::map<std::string, Library> seen_early;
  std::uint64_t loads_seen_early = 0;
  bool is_newcomer = false;
  fs::path first_working_folder = real_path("/proc/self/cwd");
  fs::path program_folder = real_path("/proc/self/exe").parent_path();
  std::string unknown_module;
  FileVersions of_the_job;
  std::uint64_t loads_seen = 0;
  bool has_begun = false;
  bool is_compared = true;
};

class LockedRegistry {
 public:
  Registry* operator->() const { return &registry_; }

 private:
  Registry& registry_ = os::lasting<Registry>();
  std::scoped_lock<std::mutex> held_{registry_.lock};
};

/// It is locked until the end of the expression.
LockedRegistry registry() {
  return {};
}

/// Nothing tells of a dlopen().
void look_for_libraries() {
  // Without the lock, which a thread that is inside the loader may want.
  std::uint64_t loads = registry()->loads_seen;
  const std::vector<Library> libraries = own_libraries_if_changed(loads);
  const LockedRegistry known;
  for (const Library& library : libraries) known->note(library, /*is_linked=*/!known->has_begun);
  known->loads_seen = loads;
}

/// By the clock that the kernel stamps files with.
std::pair<time_t, long> time_of_files() {
  timespec now{};
  ::clock_gettime(CLOCK_REALTIME_COARSE, &now);
  return {now.tv_sec, now.tv_nsec};
}

const std::pair<time_t, long> start_of_the_program = time_of_files();

/// Such a library is no part of the build: the program may compile one for each of its tasks.
bool is_made_by_this_run(const Library& library) {
  struct stat status {};
  return ::stat(library.whole_path.c_str(), &status) != 0 ||
         std::pair{status.st_ctim.tv_sec, status.st_ctim.tv_nsec} >= start_of_the_program;
}

void look_for_libraries_that_may_close() {
  if (registry()->is_newcomer) return;
  std::uint64_t loads = registry()->loads_seen_early;
  std::vector<Library> libraries = own_libraries_if_changed(loads);
  std::erase_if(libraries, is_made_by_this_run);
  const LockedRegistry known;
  for (const Library& library : libraries) {
    if (known->has_begun) {
      known->note(library, /*is_linked=*/false);
    } else {
      known->seen_early[library.path] = library;
    }
  }
  known->loads_seen_early = loads;
}

/// One that is closed by the join goes by the same name as if it had been opened after that.
void note_libraries_seen_early() {
  const LockedRegistry known;
  for (const auto& [path, library] : std::exchange(known->seen_early, {})) {
    if (!known->names_of_libraries.contains(path)) known->note(library, /*is_linked=*/false);
  }
}

/// Returns false unless files are compared.
bool look_for_late_libraries() {
  if (!registry()->has_begun) return false;
  look_for_libraries();
  return true;
}

}  // namespace

void note_program_folder(const std::string& folder) {
  registry()->program_folder = folder;
}

void note_module(const std::string& name, const std::string& path, std::uint64_t digest,
                 bool is_as_its_file) {
  const LockedRegistry known;
  known->note(name.empty() ? known->place_of(path) : name, path, digest, is_as_its_file);
  // A plugin beside the program's folder may have moved with it, or have stayed where it is.
  const std::string beside = fs::path{path}.lexically_relative(known->program_folder);
  if (name.empty() && beside.starts_with("../")) known->note(beside, path, digest, is_as_its_file);
}

void note_unknown_module(const std::string& name, const std::string& path) {
  registry()->unknown_module = concat(name, " than ", path);
}

void name_library(const std::string& path, const std::string& name) {
  registry()->names_of_libraries.try_emplace(path, name);
}

void note_late_arrival() {
  registry()->is_newcomer = true;
}

void note_open_libraries() noexcept {
  try {
    look_for_libraries_that_may_close();
  } catch (const std::exception&) {
    return;
  }
}

LoadedFiles begin_late_files() {
  look_for_libraries();
  note_libraries_seen_early();
  const LockedRegistry known;
  if (!known->unknown_module.empty()) {
    throw MisuseError(concat(
        "this process on ", os::host_name(), " may run another build of ", known->unknown_module,
        ", which changed before Relay could read it. Start it again, or import "
        "relay before that module"));
  }
  if (!std::exchange(known->has_begun, true)) known->is_compared = true;
  // Libraries from two folders can have one name.
  std::map<std::string, std::set<std::uint64_t>> digests;
  for (const FileVersion& file : known->own()) {
    if (!file.is_replaced) digests[file.name].insert(file.digest);
  }
  LoadedFiles files;
  for (const auto& [name, all] : digests)
    files.push_back({name, std::accumulate(all.begin(), all.end(), std::uint64_t{0})});
  return files;
}

bool has_uncompared_files() {
  return look_for_late_libraries() && !registry()->is_compared;
}

FileReport own_file_report() {
  if (!look_for_late_libraries()) return {};
  const LockedRegistry known;
  return {.own = known->own(), .of_the_job = known->of_the_job};
}

void note_comparison(const FileReport& own, FileVersions of_the_job) {
  const LockedRegistry known;
  // Another thread may have loaded more.
  known->is_compared = known->own() == own.own;
  known->of_the_job = std::move(of_the_job);
}

FileVersions known_late_files() {
  const FileReport report = own_file_report();
  FileVersions files = unite({&report, 1});
  std::erase_if(files, [](const FileVersion& file) { return file.path.empty(); });
  return files;
}

std::optional<std::string> find_other_version(const FileVersions& files) {
  for (auto first = files.begin(); first != files.end();) {
    const std::string& path = first->path;
    const auto last = std::ranges::upper_bound(files, path, {}, &FileVersion::path);
    std::error_code ignored;
    if (std::filesystem::is_regular_file(path, ignored) &&
        std::ranges::find(first, last, digest_of_file(path), &FileVersion::digest) == last)
      return path;
    first = last;
  }
  return std::nullopt;
}

}  // namespace relay::bootstrap

/// Stands in for the C library's, which leaves no trace of what it closes. It is weak, since a
/// program or a sanitizer may have its own. See journal/2860-a-closed-library-is-seen.md.
// NOLINTNEXTLINE(readability-inconsistent-declaration-parameter-name): the header's is reserved.
extern "C" [[gnu::weak]] int dlclose(void* handle) noexcept {
  relay::bootstrap::note_open_libraries();
  const auto close = reinterpret_cast<int (*)(void*)>(::dlsym(RTLD_NEXT, "dlclose"));
  return close == nullptr ? 0 : close(handle);
}
