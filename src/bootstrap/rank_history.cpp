#include "bootstrap/rank_history.hpp"

#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <atomic>
#include <cstdlib>
#include <filesystem>
#include <fstream>
#include <iomanip>
#include <set>
#include <sstream>
#include <utility>

#include "bootstrap/launch.hpp"
#include "link/checksum.hpp"
#include "link/secret.hpp"
#include "link/wire.hpp"
#include "os/descriptor.hpp"
#include "os/environment.hpp"
#include "os/process_status.hpp"
#include "os/text.hpp"

namespace relay::bootstrap {
namespace {

namespace fs = std::filesystem;

/// Of a note whose program counts as no missed job: it exited without asking for one, or its rank
/// has been in one since.
constexpr const char* settled_suffix = ".settled";
constexpr std::size_t most_left_behind = 1024;
constexpr auto time_to_keep = std::chrono::days{30};
constexpr int starts_for_each_tidying = 64;

struct Note {
  int process = 0;
  /// Process ids are used again, and at once if each program has a container.
  std::string start_time;
  int parent = 0;
  /// As in RankTurn.
  std::vector<std::uint64_t> marks;

  static auto fields(auto& self) {
    return std::tie(self.process, self.start_time, self.parent, self.marks);
  }
};

struct History {
  Note own;
  /// Empty if no note could be left.
  fs::path path;
  std::atomic<bool> has_asked = false;
};

std::uint64_t hash_of(std::string_view text, std::uint64_t seed = 0) {
  return checksum(std::as_bytes(std::span{text}), seed);
}

std::string contents_of(const fs::path& path) {
  // Unlike an iterator, this does not throw if a file of /proc goes while it is read.
  std::ostringstream bytes;
  bytes << std::ifstream{path}.rdbuf();
  return bytes.str();
}

/// Empty if it has gone.
std::string start_time_of(int process) {
  constexpr int place_after_the_name = 20;
  const std::string status = contents_of(concat("/proc/", process, "/stat"));
  std::istringstream words{status.substr(status.rfind(')') + 1)};
  std::string word;
  for (int place = 0; place < place_after_the_name; ++place) words >> word;
  return word;
}

std::vector<std::uint64_t> own_marks() {
  const std::uint64_t command = hash_of(contents_of("/proc/self/cmdline"));
  std::vector<std::uint64_t> marks{command};
  std::error_code ignored;
  for (const char* const link : {"/proc/self/cwd", "/proc/self/fd/0"}) {
    marks.push_back(hash_of(link + fs::read_symlink(link, ignored).string(), command));
  }
  for (char** entry = environ; entry != nullptr && *entry != nullptr; ++entry) {
    marks.push_back(hash_of(*entry, command));
  }
  return marks;
}

/// It may be there already.
bool make_private_folder(const fs::path& folder) {
  if (::mkdir(folder.c_str(), S_IRWXU) == 0) ::chmod(folder.c_str(), S_IRWXU);
  struct stat status {};
  return ::lstat(folder.c_str(), &status) == 0 && S_ISDIR(status.st_mode) &&
         status.st_uid == ::geteuid() && (status.st_mode & (S_IRWXG | S_IRWXO)) == 0;
}

/// The newest first, if they are notes.
std::vector<fs::path> paths_in(const fs::path& folder) {
  std::vector<fs::path> paths;
  std::error_code error;
  for (fs::directory_iterator file{folder, error}; file != fs::end(file); file.increment(error)) {
    paths.push_back(file->path());
  }
  std::ranges::sort(paths, std::greater{});
  return paths;
}

void remove_old_folders(const fs::path& parent) {
  const auto limit = fs::file_time_type::clock::now() - time_to_keep;
  for (const fs::path& folder : paths_in(parent)) {
    std::error_code error;
    if (fs::last_write_time(folder, error) < limit && !error) fs::remove_all(folder, error);
  }
}

/// Not under TMPDIR, which a loop may change. Another user may have taken the name in /tmp.
fs::path leave_note(const Launch& launch, const Note& note) {
  const wire::Bytes bytes = wire::encode(note);
  const std::string seat = concat(launch.name, ' ', launch.rank, '/', launch.size);
  for (const char* const place : {"/tmp", "/dev/shm"}) {
    const fs::path parent = concat(place, "/relay-ranks-", ::geteuid());
    if (!make_private_folder(parent)) continue;
    if (note.process % starts_for_each_tidying == 0) remove_old_folders(parent);
    const fs::path folder = parent / concat(hash_of(seat));
    if (!make_private_folder(folder)) continue;
    const auto now = std::chrono::steady_clock::now().time_since_epoch();
    fs::path path =
        folder / concat(std::setfill('0'), std::setw(20), now.count(), '-', note.process);
    const os::Descriptor file{
        ::open(path.c_str(), O_WRONLY | O_CREAT | O_EXCL | O_CLOEXEC, S_IRUSR)};
    if (!file) continue;
    ::fchmod(file.number(), S_IRUSR);
    if (::write(file.number(), bytes.data(), bytes.size()) == std::ssize(bytes)) return path;
    ::unlink(path.c_str());
  }
  return {};
}

std::optional<Note> read_note(const fs::path& path) {
  const std::string bytes = contents_of(path);
  return wire::decode<Note>(std::as_bytes(std::span{bytes}));
}

/// Nothing unless it is of a program that came before this one, and is over.
std::optional<Note> read_predecessor(const fs::path& path, const History& kept) {
  if (path >= kept.path) return std::nullopt;
  auto note = read_note(path);
  if (!note || note->marks.empty()) return std::nullopt;
  const bool is_over =
      start_time_of(note->process) != note->start_time || os::has_ended(note->process);
  return is_over ? note : std::nullopt;
}

void settle(const fs::path& path) {
  if (!path.has_extension()) ::rename(path.c_str(), (path.string() + settled_suffix).c_str());
}

bool has_name() {
  return os::text_from_environment("RELAY_JOB_NAME").has_value();
}

History* history();

void note_exit() {
  const History* const kept = history();
  if (kept->own.process != ::getpid()) return;
  if (!kept->has_asked) settle(kept->path);
  // Its helpers may have loaded the library too, and been killed, as those of a pool are.
  for (const fs::path& path : paths_in(kept->path.parent_path())) {
    if (path <= kept->path) break;
    const auto note = read_note(path);
    if (note && note->parent == kept->own.process) ::unlink(path.c_str());
  }
  ::rmdir(kept->path.parent_path().c_str());
}

History* start_history() try {
  // A name is the user's own word for which processes are one job.
  if (has_name() || os::text_from_environment("RELAY_TICKET")) return nullptr;
  const auto launch = Launch::from_environment();
  if (!launch || launch->size == 1) return nullptr;
  auto* const started =
      new History{{::getpid(), start_time_of(::getpid()), ::getppid(), own_marks()}};
  started->path = leave_note(*launch, started->own);
  if (!started->path.empty()) std::atexit(note_exit);
  return started;
} catch (const std::exception&) {
  // This is before main(). Job::join() will say what is wrong with the variables.
  return nullptr;
}

/// Null if none is kept. It is never destroyed, since a program may join as it exits.
History* history() {
  static History* const kept = start_history();
  return kept;
}

[[maybe_unused]] const History* const history_from_the_start = history();

}  // namespace

void note_wish_to_join() {
  if (History* const kept = history()) kept->has_asked = true;
}

RankTurn own_turn(const std::string& secret) {
  const History* const kept = history();
  if (kept == nullptr || has_name()) return {};

  const std::vector<std::uint64_t>& own = kept->own.marks;
  RankTurn turn{.marks = own};
  std::set<std::uint64_t> seen{own.begin(), own.end()};
  std::uint64_t next_command = own.front();
  for (const fs::path& path : paths_in(kept->path.parent_path())) {
    std::optional<Note> note = read_predecessor(path, *kept);
    if (!note) continue;
    const std::uint64_t command = note->marks.front();
    // A command that is run again at once is another try at one job.
    if (!path.has_extension() && std::exchange(next_command, command) != command)
      ++turn.missed_jobs;
    if (command != own.front()) note->marks.resize(1);
    for (const std::uint64_t mark : note->marks) {
      if (turn.left_behind.size() < most_left_behind && seen.insert(mark).second)
        turn.left_behind.push_back(mark);
    }
  }
  for (auto* const marks : {&turn.marks, &turn.left_behind}) {
    for (std::uint64_t& mark : *marks) mark = hash_of(Secret{concat(secret, mark)}.fingerprint());
  }
  return turn;
}

void note_arrival() {
  const History* const kept = history();
  if (kept == nullptr || kept->path.empty()) return;
  ::unlink(kept->path.c_str());
  // The others stay, since a rank may be ahead by a command that the loop runs twice.
  for (const fs::path& path : paths_in(kept->path.parent_path())) {
    if (read_predecessor(path, *kept)) settle(path);
  }
  ::rmdir(kept->path.parent_path().c_str());
}

}  // namespace relay::bootstrap
