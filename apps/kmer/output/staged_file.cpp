#include "output/staged_file.hpp"

#include <fcntl.h>
#include <fmt/format.h>
#include <linux/magic.h>
#include <poll.h>
#include <sys/stat.h>
#include <sys/vfs.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <atomic>
#include <cerrno>
#include <csignal>
#include <iterator>
#include <random>
#include <stdexcept>

#include "dna/hash.hpp"
#include "output/destination.hpp"

namespace kmer {
namespace {

namespace fs = std::filesystem;

bool is_link(const fs::path& path) {
  std::error_code unreachable;
  return fs::is_symlink(path, unreachable);
}

constexpr std::size_t tag_digits = 8;
constexpr std::string_view staging_suffix = ".unfinished";
constexpr std::string_view announced_suffix = ".kmer-ready";
constexpr std::string_view notes_suffix = "kmer-writers";
static_assert(announced_suffix.size() <= staging_suffix.size(), "Only one length is checked");

/// A run has at most three: its result, its histogram and its plot.
std::array<std::atomic<const StagedFile*>, 3> announced_files{};
constexpr std::array ending_signals{SIGHUP, SIGINT, SIGTERM};
std::atomic<int> unentered_files{0};

/// Holds the ending signals back while a file has a hidden name that their handler does not know.
/// They are blocked in this thread, and the handler waits if it runs in another.
class HeldSignals {
 public:
  HeldSignals() {
    sigset_t held;
    sigemptyset(&held);
    for (const int signal : ending_signals) sigaddset(&held, signal);
    ::pthread_sigmask(SIG_BLOCK, &held, &mask_before_);
    ++unentered_files;
  }
  HeldSignals(const HeldSignals&) = delete;
  HeldSignals& operator=(const HeldSignals&) = delete;
  ~HeldSignals() {
    --unentered_files;
    ::pthread_sigmask(SIG_SETMASK, &mask_before_, nullptr);
  }

 private:
  sigset_t mask_before_{};
};

/// How the hidden names for this path begin, and those for no other.
std::string hidden_prefix_for(const fs::path& path) {
  // The name may be as long as a name can be.
  constexpr std::size_t most_kept_bytes = 100;
  const std::string name = path.filename().string();
  if (name.size() > most_kept_bytes) return fmt::format(".relay-kmer.{:016x}-", hash_text(name));
  return fmt::format(".{}.", name);
}

std::string draw_tag() {
  return fmt::format("{:0{}x}", std::random_device{}(), tag_digits);
}

bool is_tag(std::string_view text) {
  return text.size() == tag_digits && text.find_first_not_of("0123456789abcdef") == text.npos;
}

fs::path hidden_path_for(const fs::path& path, std::string_view tag, std::string_view suffix) {
  return path.parent_path() / fmt::format("{}{}{}", hidden_prefix_for(path), tag, suffix);
}

/// Finds none in a folder that may not be read.
std::vector<std::string> listed_tags_for(const fs::path& path, const std::string& name) {
  const std::string prefix = hidden_prefix_for(path);
  std::vector<std::string> found;
  std::error_code error;
  fs::directory_iterator entry{path.parent_path(), fs::directory_options::skip_permission_denied,
                               error};
  for (; !error && entry != fs::directory_iterator{}; entry.increment(error)) {
    const std::string hidden = entry->path().filename().string();
    if (!hidden.starts_with(prefix)) continue;
    const std::string tag = hidden.substr(prefix.size(), tag_digits);
    if (is_tag(tag) && hidden.substr(prefix.size() + tag_digits) == announced_suffix)
      found.push_back(tag);
  }
  errno = error.value();
  if (error) throw_file_error("read the folder of", name);
  return found;
}

/// In a sticky folder, only root and the folder's owner can replace another user's file.
void refuse_if_it_could_replace_ours(const fs::path& unremovable, const std::string& name) {
  struct stat file {};
  struct stat folder {};
  if (::lstat(unremovable.c_str(), &file) != 0 || !S_ISREG(file.st_mode)) return;
  if (::stat(unremovable.parent_path().c_str(), &folder) != 0) throw_file_error("examine", name);
  if (file.st_uid != 0 && file.st_uid != folder.st_uid) return;
  throw std::runtime_error(
      fmt::format("another user's run could still replace {}. Use another name, or have that user "
                  "remove {}",
                  name, unremovable.string()));
}

void sync_file(const File& file) {
  while (::fsync(file.descriptor()) != 0) {
    if (errno != EINTR) throw_file_error("write", file.name());
  }
}

/// Not every folder may be read, and not every file system can sync one.
void sync_folder(const fs::path& folder, const std::string& name) {
  const int descriptor = ::open(folder.c_str(), O_RDONLY | O_CLOEXEC);
  if (descriptor < 0 && errno == EACCES) return;
  if (descriptor < 0) throw_file_error("sync the folder of", name);
  const File file{descriptor, name};
  while (::fsync(descriptor) != 0) {
    if (errno == EINVAL || errno == ENOTSUP || errno == ENOSYS) return;
    if (errno != EINTR) throw_file_error("sync the folder of", name);
  }
}

}  // namespace

StagedFile::StagedFile(const std::string& path, Protection protection, Link link)
    : path_(link == Link::replaced && is_link(path) ? fs::absolute(path) : destination_of(path)),
      staging_path_(hidden_path_for(path_, draw_tag(), staging_suffix)),
      protection_(protection),
      file_(open_staging_file(path)) {}

StagedFile::~StagedFile() {
  remove_hidden_names();
  for (auto& entry : announced_files) {
    if (entry == this) entry = nullptr;
  }
}

/// Safe in a signal's handler.
void StagedFile::remove_hidden_names() const noexcept {
  if (has_staging_name_) ::unlink(staging_path_.c_str());
  if (notes_ && !tag_.empty()) notes_->remove(tag_);
}

void StagedFile::clean_up_when_interrupted() {
  struct sigaction cleaning {};
  cleaning.sa_handler = [](int signal) {
    while (unentered_files > 0) ::poll(nullptr, 0, 1);
    for (const auto& entry : announced_files) {
      if (const StagedFile* const file = entry) file->remove_hidden_names();
    }
    std::signal(signal, SIG_DFL);
    std::raise(signal);
  };
  for (const int signal : ending_signals) {
    struct sigaction before {};
    if (::sigaction(signal, nullptr, &before) == 0 && before.sa_handler == SIG_DFL)
      ::sigaction(signal, &cleaning, nullptr);
  }
}

/// A file without a name vanishes even if its writer is killed. NFS and a few others have none.
File StagedFile::open_staging_file(const std::string& name) {
  refuse_if_protected(path_, name, protection_);
  require_renamable_onto(path_, name);
  // The hidden name may make the path too long, and is not needed until other files are published.
  if (::access(staging_path_.c_str(), F_OK) != 0 && errno == ENAMETOOLONG)
    throw_file_error("create", name);
  const mode_t mode = first_mode_for(path_);
  int descriptor = ::open(path_.parent_path().c_str(), O_TMPFILE | O_WRONLY | O_CLOEXEC, mode);
  if (descriptor < 0) {
    descriptor = ::open(staging_path_.c_str(), O_CREAT | O_EXCL | O_WRONLY | O_CLOEXEC, mode);
    has_staging_name_ = true;
  }
  if (descriptor < 0) throw_file_error("create", name);
  return {descriptor, name};
}

/// That spares ext4 a third of the work of writing. Elsewhere it may cost: Btrfs would not compress
/// those bytes, and NFS would ask its server. A full disk is left for the writes to report.
void StagedFile::expect(std::uint64_t offset, std::uint64_t bytes) {
  struct statfs system {};
  if (::fstatfs(file_.descriptor(), &system) != 0 || system.f_type != EXT4_SUPER_MAGIC) return;
  ::fallocate(file_.descriptor(), 0, static_cast<off_t>(offset), static_cast<off_t>(bytes));
}

void StagedFile::write_at(std::uint64_t offset, std::string_view bytes) {
  file_.write_at(offset, bytes);
  size_ = std::max(size_, offset + bytes.size());
  // The disk would otherwise stand idle until sync(), which also reports any error of this.
  constexpr std::uint64_t bytes_per_nudge = 8 << 20;
  unflushed_bytes_ += bytes.size();
  if (unflushed_bytes_ < bytes_per_nudge) return;
  unflushed_bytes_ = 0;
  ::sync_file_range(file_.descriptor(), 0, 0, SYNC_FILE_RANGE_WRITE);
}

void StagedFile::sync() const {
  inherit_access(file_, path_);
  sync_file(file_);
}

void StagedFile::require_replaceable() const {
  // A rename replaces a link, and not what it leads to.
  if (!is_link(path_)) destination_of(path_);
  refuse_if_protected(path_, file_.name(), protection_);
  require_renamable_onto(path_, file_.name());
}

void StagedFile::link_as(const fs::path& name) const {
  const std::string handle = fmt::format("/proc/self/fd/{}", file_.descriptor());
  if (::linkat(AT_FDCWD, handle.c_str(), AT_FDCWD, name.c_str(), AT_SYMLINK_FOLLOW) != 0)
    throw_file_error("create", file_.name());
}

/// Looking comes first, so two writers never fence each other. The name is another than that of a
/// file that is still being written, whose writer needs no fence yet.
void StagedFile::announce() {
  earlier_writers_ = listed_tags_for(path_, file_.name());
  if (may_hide_writers(path_.parent_path())) {
    notes_.emplace(hidden_path_for(path_, {}, notes_suffix));
    std::ranges::copy_if(notes_->tags(), std::back_inserter(earlier_writers_), is_tag);
  }
  // No output is published yet, so a refusal here leaves the older ones together.
  for (const std::string& tag : earlier_writers_) {
    const fs::path hidden = hidden_path_for(path_, tag, announced_suffix);
    if (is_kept_by_sticky_folder(hidden)) refuse_if_it_could_replace_ours(hidden, file_.name());
  }

  take_announced_name();
  // Without a journal, a sync of the folder leaves the file's count of links at 0 on the disk.
  sync_file(file_);
}

void StagedFile::take_announced_name() {
  const HeldSignals held;
  tag_ = draw_tag();
  fs::path announced = hidden_path_for(path_, tag_, announced_suffix);
  if (!has_staging_name_) {
    link_as(announced);
    has_staging_name_ = true;
  } else if (::rename(staging_path_.c_str(), announced.c_str()) != 0) {
    throw_file_error("create", file_.name());
  }
  staging_path_ = std::move(announced);
  const auto entry = std::ranges::find_if(announced_files, [](const auto& file) { return !file; });
  if (entry != announced_files.end()) *entry = this;
  // A note that came before its file would be taken for a stale one.
  if (notes_) notes_->add(tag_);
}

void StagedFile::fence_earlier_writers() const {
  for (const std::string& tag : earlier_writers_) {
    const fs::path hidden = hidden_path_for(path_, tag, announced_suffix);
    if (::unlink(hidden.c_str()) == 0 || errno == ENOENT || errno == EISDIR) {
      if (notes_) notes_->remove(tag);
    } else if (errno == EPERM) {
      refuse_if_it_could_replace_ours(hidden, file_.name());
    } else {
      throw_file_error("remove", hidden.string());
    }
  }
}

void StagedFile::publish() {
  require_replaceable();
  fence_earlier_writers();
  if (!has_staging_name_) {
    // It was not announced, so its name is new. No later run would look for a hidden one.
    link_as(path_);
    sync_file(file_);
  } else if (::rename(staging_path_.c_str(), path_.c_str()) != 0) {
    if (errno != ENOENT || tag_.empty()) throw_file_error("create", file_.name());
    throw std::runtime_error(
        fmt::format("another run has written {} meanwhile, or its hidden file was removed. Give "
                    "runs that overlap outputs of their own",
                    file_.name()));
  }
  has_staging_name_ = false;

  // A manifest must not reach the disk before the names that it lists.
  sync_folder(path_.parent_path(), file_.name());
}

}  // namespace kmer
