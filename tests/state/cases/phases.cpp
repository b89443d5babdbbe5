// A job that commits phases to a directory, and whose calls of the system can be held or failed.
//
// Arguments: DIRECTORY END. A directory that ends in `-` gets the rank's parity appended.
// Variables:
//   WAIT_IN_PHASE_3  A file for which all wait there.
//   LOSE_ONE         If set, the last rank dies after that wait.
//   NO_COPIES        If set, that loss takes a part along.
//   FULL_IN_RESTORE  If set, no file of a commit can be synced in the restore after that loss.
//   WAIT_TO_PUBLISH  A file for which rank 0 waits just before the rename that publishes a commit.
//   WAIT_TO_CLAIM    The same, for the rename that replaces a claim.
//   INTERRUPT        If set, every other fsync() fails with EINTR.
//   SYNC_ERROR       If set, every fsync() fails with the error of that number.
//   GROUP_DIGITS     If set, the global locale does that.
//   CHDIR            A folder to which all go after the first commit.
//   STORE_NAME       The name of the Checkpoints.
#include <fcntl.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <algorithm>
#include <cerrno>
#include <csignal>
#include <cstdio>
#include <cstdlib>
#include <locale>
#include <string_view>

#include "cases.hpp"

namespace {

bool is_disk_full = false;

}  // namespace

extern "C" int rename(const char* from, const char* to) noexcept {
  const std::string name = std::filesystem::path{to}.filename();
  const char* const awaited = std::getenv("WAIT_TO_PUBLISH");
  if (awaited != nullptr && name.starts_with("commit-") && name.find('.') == std::string::npos) {
    cases::wait_for_file(awaited);
  }
  const char* const before_claim = std::getenv("WAIT_TO_CLAIM");
  if (before_claim != nullptr &&
      std::filesystem::path{to}.parent_path().filename() == "relay-claim")
    cases::wait_for_file(before_claim);
  return ::renameat(AT_FDCWD, from, AT_FDCWD, to);
}

extern "C" int fsync(int descriptor) {
  if (const char* const number = std::getenv("SYNC_ERROR")) {
    errno = std::stoi(number);
    return -1;
  }
  static int calls = 0;
  if (std::getenv("INTERRUPT") != nullptr && ++calls % 2 == 1) {
    errno = EINTR;
    return -1;
  }
  if (is_disk_full) {
    const auto file = std::filesystem::read_symlink("/proc/self/fd/" + std::to_string(descriptor));
    if (file.parent_path().extension() == ".partial") {
      errno = ENOSPC;
      return -1;
    }
  }
  return static_cast<int>(::syscall(SYS_fsync, descriptor));
}

namespace cases {

int run_phases(const Arguments& arguments) {
  struct Grouping : std::numpunct<char> {
    std::string do_grouping() const override { return "\3"; }
  };
  if (std::getenv("GROUP_DIGITS") != nullptr) std::locale::global({std::locale{}, new Grouping});
  std::string directory = arguments.at(0);
  if (directory.ends_with('-')) {
    directory += std::to_string(relay::Job::rank_from_launcher().value() % 2);
  }
  const char* const name = std::getenv("STORE_NAME");
  relay::Checkpoints checkpoints{
      resuming_any(directory, {.copies = std::getenv("NO_COPIES") != nullptr ? 0 : 1,
                               .name = name != nullptr ? name : ""})};
  return recover([&](relay::Job& job) {
    relay::Updates updates{job};
    relay::Array<std::uint64_t> counts{updates, 4};
    relay::State state{checkpoints, updates};
    is_disk_full = std::getenv("FULL_IN_RESTORE") != nullptr && job.generation() > 0;
    if (state.restore() == relay::Status::failed) return relay::Status::failed;
    is_disk_full = false;
    const auto is_right = [&](std::uint64_t count) { return count == state.phase(); };
    if (!std::ranges::all_of(counts.local().values(), is_right)) std::puts("wrong counts");
    say(job, "restored " + std::to_string(state.phase()));
    while (state.phase() < std::stoul(arguments.at(1))) {
      const char* const awaited = std::getenv("WAIT_IN_PHASE_3");
      if (awaited != nullptr && state.phase() == 3 && job.generation() == 0) {
        // After this, rank 0 has done all that belongs to the last commit.
        if (updates.finish() == relay::Status::failed) return relay::Status::failed;
        wait_for_file(awaited);
        if (std::getenv("LOSE_ONE") != nullptr && job.rank() == job.size() - 1) std::raise(SIGKILL);
      }
      for (std::uint64_t& count : counts.local().values()) ++count;
      if (state.commit() == relay::Status::failed) return relay::Status::failed;
      say(job, "committed " + std::to_string(state.phase()));
      if (const char* const folder = std::getenv("CHDIR")) std::filesystem::current_path(folder);
    }
    return updates.finish();
  });
}

}  // namespace cases
