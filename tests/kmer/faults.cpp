// Preloaded into relay-kmer, to make its calls to the system fail or take long at exact moments.
//
// KMER_FAULTS lists the faults by the names below. Ranks are launch ranks, and the processes share
// notes as files in the folder that KMER_NOTES names.
#include <dlfcn.h>
#include <execinfo.h>
#include <fcntl.h>
#include <sys/epoll.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <atomic>
#include <cerrno>
#include <csignal>
#include <cstdint>
#include <cstdio>
#include <cstdlib>
#include <cstring>
#include <string_view>
#include <utility>

extern "C" void* __libc_malloc(std::size_t bytes);  // NOLINT(bugprone-reserved-identifier)

namespace {

// All of these are of the thread that reads the input, which is the program's own.
[[gnu::tls_model("initial-exec")]] thread_local bool has_read = false;
[[gnu::tls_model("initial-exec")]] thread_local bool is_slow = false;
[[gnu::tls_model("initial-exec")]] thread_local bool is_in_hook = false;

bool has(const char* text, const char* part) {
  return text != nullptr && std::strstr(text, part) != nullptr;
}

bool wants(const char* fault) {
  return has(std::getenv("KMER_FAULTS"), fault);
}

int number_in(const char* variable) {
  const char* const text = std::getenv(variable);
  return text != nullptr ? std::atoi(text) : -1;
}

bool is_rank(int rank) {
  return number_in("RELAY_RANK") == rank;
}

int fail_with(int error) {
  errno = error;
  return -1;
}

int open_note(const char* name, int flags) {
  std::array<char, 4096> path{};
  std::snprintf(path.data(), path.size(), "%s/%s", std::getenv("KMER_NOTES"), name);
  return ::open(path.data(), flags, 0600);
}

/// The note holds this process's id. False if it was there already.
bool leave_note(const char* name) {
  const int note = open_note(name, O_CREAT | O_EXCL | O_WRONLY);
  if (note < 0) return false;
  ::dprintf(note, "%d", ::getpid());
  ::close(note);
  return true;
}

void hold() {
  leave_note("held");
  while (::close(open_note("released", O_RDONLY)) != 0) ::usleep(5000);
}

/// Kills rank 2, and leaves the job time to settle on that.
void let_a_loss_come_first(int wait_ms) {
  std::array<char, 16> text{};
  for (int tries = 0; tries < 1000 && text[0] == 0; ++tries) {
    const int note = open_note("victim", O_RDONLY);
    if (note < 0 || ::read(note, text.data(), text.size() - 1) <= 0) ::usleep(1000);
    if (note >= 0) ::close(note);
  }
  if (text[0] != 0) ::kill(std::atoi(text.data()), SIGKILL);
  ::usleep(1000 * wait_ms);
}

/// Whether no allocation has had these last few callers before.
bool is_new_site() {
  static std::array<std::uintptr_t, 1 << 16> seen;
  static std::size_t count = 0;
  std::array<void*, 6> frames{};
  ::backtrace(frames.data(), frames.size());
  std::uintptr_t site = 0;
  for (void* const frame : frames)
    site = site * 1'000'003 + reinterpret_cast<std::uintptr_t>(frame);
  if (count == seen.size() || std::count(seen.begin(), seen.begin() + count, site) > 0)
    return false;
  seen[count++] = site;
  return true;
}

/// Rank 1 is refused its first allocation at the site with the number KMER_SITE.
bool refuses_allocation() {
  static int sites = 0;
  if (!has_read || is_in_hook || !wants("refuse-site") || !is_rank(1)) return false;
  if (sites > number_in("KMER_SITE")) return false;
  is_in_hook = true;
  const bool refuses = is_new_site() && sites++ == number_in("KMER_SITE");
  if (refuses) leave_note("struck");
  if (refuses && wants("loss-first")) let_a_loss_come_first(50);
  is_in_hook = false;
  if (refuses) errno = ENOMEM;
  return refuses;
}

void stop_rank_2_at_the_result(const char* path) {
  if (wants("stop-at-result") && is_rank(2) && has(path, "counts.") && leave_note("stopped")) {
    std::raise(SIGSTOP);
  }
}

/// A part gets its name by a link, or by a rename where there are no nameless files.
bool may_take_name(const char* path) {
  stop_rank_2_at_the_result(path);
  return !wants("refuse-later-parts") || !has(path, ".g1.part");
}

void note_name_taken(const char* path) {
  if (wants("slow-after-part") && is_rank(1) && has(path, ".g0.part")) is_slow = true;
}

/// With "and-launcher" it is as if the whole host froze.
void stop_rank_0_at(const char* fault) {
  if (!wants(fault) || !is_rank(0) || !leave_note("stopped")) return;
  if (wants("and-launcher")) ::kill(::getppid(), SIGSTOP);
  std::raise(SIGSTOP);
}

std::FILE* file_with(const char* label, long number) {
  const auto file = static_cast<int>(::syscall(SYS_memfd_create, "figure", MFD_CLOEXEC));
  ::dprintf(file, "%s%ld\n", label, number);
  ::lseek(file, 0, SEEK_SET);
  return ::fdopen(file, "r");
}

long resident_bytes() {
  std::array<char, 128> text{};
  const int file = ::open("/proc/self/statm", O_RDONLY);
  if (::read(file, text.data(), text.size() - 1) <= 0) std::abort();
  ::close(file);
  return std::atol(std::strchr(text.data(), ' ')) * ::getpagesize();
}

}  // namespace

extern "C" {

/// With "own-group", each process seems to be alone in a control group of KMER_MIB.
std::FILE* fopen64(const char* path, const char* mode) {
  // That is first read between joining and the first attempt.
  if (wants("hold-at-start") && is_rank(1) && has(path, "/proc/meminfo")) hold();
  if (wants("own-group") && has(path, "/sys/fs/cgroup/memory.max"))
    return file_with("", long{number_in("KMER_MIB")} << 20);
  if (wants("own-group") && has(path, "/sys/fs/cgroup/memory.stat"))
    return file_with("anon ", resident_bytes());
  return reinterpret_cast<decltype(&fopen64)>(::dlsym(RTLD_NEXT, "fopen64"))(path, mode);
}

void* malloc(std::size_t bytes) noexcept {
  return refuses_allocation() ? nullptr : __libc_malloc(bytes);
}

void* mmap(void* at, std::size_t bytes, int access, int flags, int file, off_t offset) noexcept {
  if (refuses_allocation()) return MAP_FAILED;
  static int slabs = 0;
  const bool is_slab = has_read && bytes == 8 << 20 && (flags & MAP_ANONYMOUS) != 0;
  if (is_slab && wants("refuse-slab") && is_rank(1) && ++slabs == 3) {
    leave_note("struck");
    let_a_loss_come_first(2000);
    errno = ENOMEM;
    return MAP_FAILED;
  }
  // NOLINTNEXTLINE(performance-no-int-to-ptr)
  return reinterpret_cast<void*>(::syscall(SYS_mmap, at, bytes, access, flags, file, offset));
}

int memfd_create(const char* name, unsigned flags) noexcept {
  if (refuses_allocation()) return -1;
  if (has_read && wants("refuse-conveyor") && is_rank(3) && leave_note("struck")) {
    let_a_loss_come_first(2000);
    return fail_with(ENOMEM);
  }
  return static_cast<int>(::syscall(SYS_memfd_create, name, flags));
}

ssize_t pread(int file, void* room, std::size_t bytes, off_t offset) {
  if (!std::exchange(has_read, true) && is_rank(2)) leave_note("victim");
  // Examining a file reads its start and a little of its end.
  const bool is_in_share = offset > 0 && bytes > 4096;
  if (is_in_share && wants("stop-at-read") && leave_note("stopped")) std::raise(SIGSTOP);
  // Each attempt reads the start once for the digests, in one large piece, and then for the share.
  static int attempts = 0;
  if (offset == 0 && bytes > 512 << 10) ++attempts;
  if (is_in_share && bytes <= 512 << 10 && attempts == 2 && wants("stop-after-loss") &&
      is_rank(0) && leave_note("stopped")) {
    std::raise(SIGSTOP);
  }
  static int slow_reads = 0;
  if (is_in_share && wants("slow-read") && is_rank(1) && ++slow_reads <= 40) ::usleep(200'000);
  const ssize_t got = ::syscall(SYS_pread64, file, room, bytes, offset);
  const off_t misread = number_in("KMER_OFFSET") - offset;
  if (wants("misread") && is_rank(2) && misread >= 0 && misread < got) {
    static_cast<char*>(room)[misread] ^= 1;
  }
  return got;
}

ssize_t pwrite(int file, const void* bytes, std::size_t count, off_t offset) {
  const std::string_view text{static_cast<const char*>(bytes), count};
  if (wants("full-at-manifest") && text.starts_with('{')) return fail_with(ENOSPC);
  if (has_read && wants("stop-at-write") && leave_note("stopped")) std::raise(SIGSTOP);
  return ::syscall(SYS_pwrite64, file, bytes, count, offset);
}

/// Files that have got their first name, and have not been synced since.
static std::atomic<int> unsynced_links{0};

int fsync(int file) {
  struct stat status {};
  const bool is_folder = ::fstat(file, &status) == 0 && S_ISDIR(status.st_mode);
  if (!is_folder && status.st_nlink > 0) --unsynced_links;
  if (is_folder && wants("no-journal") && unsynced_links > 0) return fail_with(EIO);
  if (is_folder && wants("folder-fails")) return fail_with(EIO);
  if (is_folder && wants("folder-cannot-sync")) return fail_with(EINVAL);
  if (wants("slow-sync") && is_rank(0) && leave_note("struck")) ::sleep(8);
  if (wants("endless-sync") && is_rank(2) && leave_note("struck")) ::sleep(600);
  return static_cast<int>(::syscall(SYS_fsync, file));
}

int raise(int signal) noexcept {
  if (signal == SIGKILL && wants("hold-at-drill")) {
    hold();
    return 0;
  }
  if (signal == SIGKILL && wants("stop-at-death") && leave_note("stopped")) signal = SIGSTOP;
  return static_cast<int>(::syscall(SYS_tgkill, ::getpid(), ::syscall(SYS_gettid), signal));
}

int remove(const char* path) noexcept {
  stop_rank_2_at_the_result(path);
  return ::unlinkat(AT_FDCWD, path, 0);
}

int linkat(int from_folder, const char* from, int to_folder, const char* to, int flags) noexcept {
  stop_rank_0_at("stop-at-link");
  if (!may_take_name(to)) return fail_with(EIO);
  const auto result = ::syscall(SYS_linkat, from_folder, from, to_folder, to, flags);
  ++unsynced_links;
  note_name_taken(to);
  if (wants("die-at-part-link") && is_rank(1) && has(to, ".part0")) std::raise(SIGKILL);
  if (wants("term-at-second-link") && !leave_note("linked")) {
    ::kill(::getpid(), SIGTERM);
    ::usleep(200'000);
  }
  return static_cast<int>(result);
}

int rename(const char* from, const char* to) noexcept {
  if (!has(to, ".part0") && !has(to, "/.counts")) stop_rank_0_at("stop-at-rename");
  if (wants("sleep-at-rename") && !has(to, ".kmer-ready") && leave_note("stopped")) ::sleep(600);
  if (!may_take_name(to)) return fail_with(EIO);
  const int result = ::renameat(AT_FDCWD, from, AT_FDCWD, to);
  note_name_taken(to);
  if (wants("host-dies-after-manifest") && is_rank(0) && has(to, ".manifest")) {
    ::usleep(200'000);
    ::kill(::getppid(), SIGKILL);
    std::raise(SIGKILL);
  }
  return result;
}

int fputs(const char* text, std::FILE* file) {
  const bool is_written = std::fwrite(text, 1, std::strlen(text), file) == std::strlen(text);
  if (wants("die-after-summary") && is_rank(0) && has(text, "wrote")) std::raise(SIGKILL);
  return is_written ? 0 : EOF;
}

int sched_yield() noexcept {
  if (is_slow) ::sleep(1);
  return static_cast<int>(::syscall(SYS_sched_yield));
}

int epoll_wait(int poller, epoll_event* events, int room, int timeout) {
  if (is_slow && timeout != 0) ::sleep(1);
  return ::epoll_pwait(poller, events, room, timeout, nullptr);
}

}  // extern "C"
