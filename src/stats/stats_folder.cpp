#include "stats/stats_folder.hpp"

#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

#include <cerrno>
#include <fstream>
#include <locale>

#include "channel/handshake.hpp"
#include "os/output.hpp"
#include "os/text.hpp"

namespace relay::insight {
namespace {

namespace fs = std::filesystem;

constexpr const char* latest_run_file = "relay-latest-run";
constexpr std::string_view latest_run_opening = "Relay's latest run: ";

std::string head_of(const fs::path& path) {
  std::string head(128, ' ');
  std::ifstream file{path};
  head.resize(file.read(head.data(), std::ssize(head)).gcount());
  return head;
}

/// Format 1 was one file for the whole job. It may have been indented since.
bool is_of_format_1(const fs::path& path) {
  std::string head = head_of(path);
  std::erase_if(head, [](char letter) { return std::isspace(letter, std::locale::classic()); });
  return head.starts_with(R"({"format":1,"job":")") &&
         head.find(R"(","edition":[)") != std::string::npos;
}

[[noreturn]] void refuse(const fs::path& path) {
  throw Error(concat(path, " holds something else, and is left as it is. Name another path"));
}

void make_folder(const fs::path& path, mode_t mode = ACCESSPERMS) {
  if (::mkdir(path.c_str(), mode) != 0 && errno != EEXIST)
    os::throw_system_error(concat("make the folder ", path));
}

fs::path unused_name_beside(const fs::path& path) {
  return concat(path.string(), '.', std::hex, random_number());
}

}  // namespace

fs::path StatsFolder::folder_of(const std::string& run) const {
  return path_ / concat(run_prefix, run);
}

std::optional<std::string> StatsFolder::latest_run() const {
  std::error_code absent;
  if (!fs::is_regular_file(path_ / latest_run_file, absent)) return std::nullopt;
  const std::string text = head_of(path_ / latest_run_file);
  if (!text.starts_with(latest_run_opening) || !text.ends_with('\n')) return std::nullopt;
  return text.substr(latest_run_opening.size(), text.size() - latest_run_opening.size() - 1);
}

void StatsFolder::retire_latest_run() const {
  if (is_of_format_1(path_)) replace_file_by_folder();
  if (latest_run()) fs::remove(path_ / latest_run_file);
}

os::Descriptor StatsFolder::open_node_file(const std::string& run, std::uint64_t node_key) const {
  make();
  make_folder(folder_of(run));
  const fs::path path = folder_of(run) / concat("node-", std::hex, node_key, node_suffix);
  constexpr int flags = O_WRONLY | O_APPEND | O_CLOEXEC | O_NOFOLLOW;
  os::Descriptor file{::open(path.c_str(), flags | O_CREAT | O_EXCL, DEFFILEMODE)};
  if (file) {
    set_latest_run(run);
  } else if (errno == EEXIST) {
    file = os::Descriptor{::open(path.c_str(), flags)};
  }
  if (!file) os::throw_system_error(concat("write ", path));
  return file;
}

void StatsFolder::make() const {
  replace_file_by_folder();
  make_folder(path_);
  // Another user may have taken the name first.
  os::place_of_output(path_);
}

/// An empty file goes, and one of format 1 moves into the folder. Many processes do this at once,
/// so it uses link() and unlink(), which refuse the folder that another has made. rename() won't.
void StatsFolder::replace_file_by_folder() const {
  struct stat older {};
  const auto is_a_file = [&] {
    return ::lstat(path_.c_str(), &older) == 0 && S_ISREG(older.st_mode);
  };
  if (!is_a_file()) return;
  const mode_t readers = older.st_mode & (S_IRGRP | S_IROTH);
  const mode_t mode = S_IRWXU | (older.st_mode & (S_IRWXG | S_IRWXO)) | readers >> 2;
  const bool has_figures = older.st_size > 0;
  if (has_figures && !is_of_format_1(path_)) {
    if (is_a_file()) refuse(path_);
    return;
  }

  const fs::path kept = unused_name_beside(path_);
  const bool is_kept = has_figures && ::link(path_.c_str(), kept.c_str()) == 0;
  if (has_figures != is_kept || ::unlink(path_.c_str()) != 0) {
    const std::error_code why{errno, std::generic_category()};
    if (is_a_file()) {
      ::unlink(kept.c_str());
      throw Error(concat("could not make a folder in place of the file ", path_, ": ",
                         why.message(), ". Move the file away, or name another path"));
    }
  }
  make_folder(path_, mode);
  // One that never saw the file may have made the folder, and a private file must stay private.
  std::error_code not_the_owner;
  fs::permissions(path_, static_cast<fs::perms>(ACCESSPERMS & ~mode), fs::perm_options::remove,
                  not_the_owner);
  if (!is_kept) return;
  if (::link(kept.c_str(), (path_ / "earlier.json").c_str()) == 0 || errno == EEXIST)
    ::unlink(kept.c_str());
}

void StatsFolder::set_latest_run(const std::string& run) const {
  const fs::path path = path_ / latest_run_file;
  // Another job may retire it between the two looks.
  if (fs::exists(path) && !latest_run() && fs::exists(path)) refuse(path);
  const fs::path draft = unused_name_beside(path);
  std::ofstream file{draft};
  file << latest_run_opening << run << '\n';
  file.close();
  if (file && ::rename(draft.c_str(), path.c_str()) == 0) return;
  const int why = errno;
  ::unlink(draft.c_str());
  errno = why;
  os::throw_system_error(concat("write ", path));
}

}  // namespace relay::insight
