#include "bootstrap/rank_history.hpp"

#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <atomic>
#include <cerrno>
#include <cstdlib>
#include <filesystem>
#include <fstream>
#include <optional>
#include <sstream>

#include "bootstrap/launch.hpp"
#include "link/checksum.hpp"
#include "link/secret.hpp"
#include "os/environment.hpp"
#include "os/process_status.hpp"
#include "os/text.hpp"
#include "relay/base/error.hpp"

namespace relay::bootstrap {
namespace {

namespace fs = std::filesystem;

constexpr std::size_t most_left_behind = 1024;

std::uint64_t hash_of(std::string_view text) {
  return checksum(std::as_bytes(std::span{text}), 0);
}

std::string contents_of(const fs::path& path) {
  // Unlike an iterator, this does not throw if a file of /proc goes while it is read.
  std::ostringstream bytes;
  bytes << std::ifstream{path}.rdbuf();
  return bytes.str();
}

struct Process {
  int id = 0;
  /// Of the boot and the start time, since ids are used again.
  std::uint64_t birth = 0;

  static Process with_id(int id) {
    constexpr int place_after_the_name = 20;
    const std::string status = contents_of(concat("/proc/", id, "/stat"));
    std::istringstream words{status.substr(status.rfind(')') + 1)};
    std::string start_time;
    for (int place = 0; place < place_after_the_name; ++place) words >> start_time;
    return {id, hash_of(contents_of("/proc/sys/kernel/random/boot_id") + start_time)};
  }
  bool operator==(const Process&) const = default;
  bool is_over() const { return with_id(id) != *this || os::has_ended(id); }
};

/// All of it is in the file's name.
struct Note {
  Process shell;
  /// Of the launch and the rank.
  std::uint64_t seat = 0;
  Process program;
  /// Of the program below the shell, as it began.
  int depth = 0;
  std::uint64_t command = 0;

  bool has_the_rank_of(const Note& other) const {
    return shell == other.shell && seat == other.seat;
  }

  /// A program that still runs may be a helper. But the shell may have waited only for a wrapper,
  /// whose end leaves the program an orphan, or not at all.
  bool is_given_up() const {
    // The end comes last, since the others can't be seen after it.
    return os::is_being_killed(program.id) || is_orphan() || program.is_over();
  }

  bool is_orphan() const {
    const bool is_kin =
        os::depth_below(program.id, ::getpid()) > 0 || os::depth_below(::getpid(), program.id) > 0;
    // The shell itself may adopt it, as in a container.
    return !is_kin && os::depth_below(shell.id, program.id) != depth;
  }
};

struct History {
  /// Not under TMPDIR, which a loop may change.
  fs::path folder = concat("/tmp/relay-ranks-", ::geteuid());
  Note own;
  /// Empty if no note could be made.
  std::optional<fs::file_time_type> noted_at{};
  std::atomic<bool> has_asked = false;
  std::atomic<bool> has_arrived = false;

  /// Another user may have taken the name.
  bool has_private_folder() const {
    struct stat status {};
    return ::lstat(folder.c_str(), &status) == 0 && S_ISDIR(status.st_mode) &&
           status.st_uid == ::geteuid() && (status.st_mode & (S_IRWXG | S_IRWXO)) == 0;
  }

  fs::path path_of(const Note& note) const {
    return folder / concat(note.shell.id, ' ', note.shell.birth, ' ', note.seat, ' ',
                           note.program.id, ' ', note.program.birth, ' ', note.depth, ' ',
                           note.command);
  }

  std::vector<Note> notes() const {
    std::vector<Note> found;
    if (!has_private_folder()) return found;
    std::error_code error;
    for (fs::directory_iterator file{folder, error}; file != fs::end(file); file.increment(error)) {
      std::istringstream words{file->path().filename().string()};
      if (Note note; words >> note.shell.id >> note.shell.birth >> note.seat >> note.program.id >>
                     note.program.birth >> note.depth >> note.command)
        found.push_back(note);
    }
    return found;
  }

  void remove(const Note& note) const { ::unlink(path_of(note).c_str()); }

  /// A fork, or a second copy of the library, has the same note but its own `has_asked`. The mark
  /// is in the file's mode, since a program may have no descriptors left.
  void mark_as_asked() const {
    if (noted_at && has_private_folder()) ::chmod(path_of(own).c_str(), S_IRWXU);
  }
  bool is_marked_as_asked() const {
    struct stat status {};
    return ::lstat(path_of(own).c_str(), &status) == 0 && (status.st_mode & S_IXUSR) != 0;
  }

  bool is_orphan() const { return os::depth_below(own.shell.id, own.program.id) != own.depth; }

  bool is_later_than_own(const Note& note) const {
    std::error_code gone;
    return noted_at && note.program != own.program &&
           fs::last_write_time(path_of(note), gone) > *noted_at;
  }
};

bool has_name() {
  return os::text_from_environment("RELAY_JOB_NAME").has_value();
}

History* history();

void note_exit() {
  const History* const kept = history();
  if (kept->own.program.id == ::getpid() && !kept->has_asked && !kept->is_marked_as_asked())
    kept->remove(kept->own);
}

History* start_history() try {
  // A name is the user's own word for which processes are one job.
  if (has_name() || os::text_from_environment("RELAY_TICKET")) return nullptr;
  const auto launch = Launch::from_environment();
  if (!launch || launch->size == 1) return nullptr;
  const int shell = first_process_of_rank();
  const Note own{Process::with_id(shell), hash_of(concat(launch->name, ' ', launch->rank)),
                 Process::with_id(::getpid()), os::depth_below(shell, ::getpid()),
                 hash_of(contents_of("/proc/self/cmdline"))};
  auto* const started = new History{.own = own};
  for (const Note& note : started->notes()) {
    // A program that has started itself again with exec() has missed nothing.
    if (note.program == own.program || (launch->is_first_on_host && note.shell.is_over()))
      started->remove(note);
  }
  // Without a shell, no program can follow.
  if (own.shell == own.program) return started;
  if (::mkdir(started->folder.c_str(), S_IRWXU) == 0) ::chmod(started->folder.c_str(), S_IRWXU);
  if (started->has_private_folder() && std::ofstream{started->path_of(own)}) {
    std::error_code gone;
    started->noted_at = fs::last_write_time(started->path_of(own), gone);
    std::atexit(note_exit);
  }
  return started;
} catch (const std::exception&) {
  // This is before main(). Job::join() will say what is wrong with the variables.
  return nullptr;
}

/// Null if none is kept. It is never destroyed, since a program may join as it exits.
History* history() {
  static History* const kept = [] {
    // A program may count on errno being zero as main() begins.
    const int before = errno;
    History* const started = start_history();
    errno = before;
    return started;
  }();
  return kept;
}

[[maybe_unused]] const History* const history_from_the_start = history();

}  // namespace

void note_wish_to_join() {
  History* const kept = history();
  if (kept == nullptr) return;
  kept->has_asked = true;
  // Its first job took the note, and it may miss the next.
  if (kept->has_arrived && kept->noted_at && kept->has_private_folder()) {
    const std::ofstream note{kept->path_of(kept->own)};
  }
  kept->mark_as_asked();
}

void refuse_if_overtaken() {
  const History* const kept = history();
  if (kept == nullptr || !kept->noted_at || kept->has_arrived || has_name()) return;
  if (kept->own.program.id != ::getpid() || !kept->is_orphan()) return;
  // Any launch removes the notes of a shell that has ended.
  if (kept->own.shell.is_over()) return;
  if (::access(kept->path_of(kept->own).c_str(), F_OK) == 0) return;
  throw StartupError(
      "this program has outlived its wrapper, and its rank has been in a later job since. If it is "
      "meant to join now, give each job its own RELAY_JOB_NAME");
}

RankTurn own_turn(const std::string& secret) {
  const History* const kept = history();
  if (kept == nullptr || !kept->has_asked || has_name()) return {};
  const auto fingerprint = [&](const Note& note) {
    return hash_of(Secret{concat(secret, note.command)}.fingerprint());
  };
  RankTurn turn{fingerprint(kept->own), {}};
  std::vector<std::pair<fs::file_time_type, Note>> missed;
  for (const Note& note : kept->notes()) {
    std::error_code gone;
    if (note.has_the_rank_of(kept->own) && note.command != kept->own.command)
      missed.emplace_back(fs::last_write_time(kept->path_of(note), gone), note);
  }
  // The others are at one of the latest.
  std::ranges::sort(missed, std::greater{}, [](const auto& each) { return each.first; });
  for (const auto& [time, note] : missed) {
    if (turn.left_behind.size() < most_left_behind && note.is_given_up())
      turn.left_behind.push_back(fingerprint(note));
  }
  return turn;
}

void note_arrival(bool is_alone) {
  History* const kept = history();
  if (kept == nullptr) return;
  kept->has_arrived = true;
  if (is_alone) return kept->remove(kept->own);
  // The shell may have gone on without this program, and those that followed may miss their jobs.
  const bool is_orphan = kept->is_orphan();
  for (const Note& note : kept->notes()) {
    if (note.has_the_rank_of(kept->own) && !(is_orphan && kept->is_later_than_own(note)))
      kept->remove(note);
  }
}

}  // namespace relay::bootstrap
