// The courier under srun, mpirun and mpiexec: a private file in a folder that all hosts share.
#include <fcntl.h>
#include <pwd.h>
#include <sys/stat.h>
#include <unistd.h>

#include <cerrno>
#include <filesystem>
#include <vector>

#include "bootstrap/invitation.hpp"
#include "link/handshake.hpp"
#include "os/address.hpp"
#include "os/descriptor.hpp"
#include "os/environment.hpp"
#include "os/text.hpp"

namespace relay::bootstrap {
namespace {

namespace fs = std::filesystem;

constexpr const char* advice = "Set RELAY_JOIN_DIR to a folder of yours that all hosts share";

fs::path shared_folder() {
  if (const auto chosen = os::text_from_environment("RELAY_JOIN_DIR")) return fs::absolute(*chosen);
  if (const auto home = os::text_from_environment("HOME")) return fs::path{*home} / ".relay";
  // `srun --export=NONE` passes neither on.
  passwd account{};
  passwd* found = nullptr;
  std::vector<char> strings(64 * 1024);
  ::getpwuid_r(::geteuid(), &account, strings.data(), strings.size(), &found);
  if (found != nullptr && found->pw_dir != nullptr && found->pw_dir[0] == '/')
    return fs::path{found->pw_dir} / ".relay";
  throw StartupError(concat("the job did not start: HOME is not set. ", advice));
}

bool is_private(const os::Descriptor& file) {
  struct stat status {};
  return ::fstat(file.number(), &status) == 0 && S_ISREG(status.st_mode) &&
         status.st_uid == ::geteuid() && (status.st_mode & (S_IRWXG | S_IRWXO)) == 0;
}

void write_privately(const fs::path& path, const std::string& text) {
  const std::string action = concat("write ", path.string());
  constexpr int flags = O_WRONLY | O_CREAT | O_EXCL | O_CLOEXEC;
  const auto file =
      os::Descriptor::checked(::open(path.c_str(), flags, S_IRUSR | S_IWUSR), action.c_str());
  if (!is_private(file)) throw Error(concat("its file system can't keep ", path, " private"));
  // A network file system may report a full disk only when it is made to write.
  if (::write(file.number(), text.data(), text.size()) != std::ssize(text) ||
      ::fsync(file.number()) != 0) {
    os::throw_system_error(action);
  }
}

std::string read_if_private(const fs::path& path) {
  const std::string action = concat("read ", path.string());
  // Opening the folder makes an NFS client check its memory that the file was not there.
  const auto folder = os::Descriptor::checked(
      ::open(path.parent_path().c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC), action.c_str());
  constexpr int flags = O_RDONLY | O_NOFOLLOW | O_NONBLOCK | O_CLOEXEC;
  const auto file = os::Descriptor::checked(
      ::openat(folder.number(), path.filename().c_str(), flags), action.c_str());
  if (!is_private(file)) throw Error(concat(path.string(), " is not private to this user"));
  std::string text(Invitation::max_bytes, '\0');
  const ssize_t length = ::read(file.number(), text.data(), text.size());
  if (length < 0) os::throw_system_error(action);
  text.resize(length);
  return text;
}

class FileCourier : public Courier {
 public:
  explicit FileCourier(const std::string& job_name)
      : path_(shared_folder() / concat("invitation-", Secret{job_name}.fingerprint())) {}

  ~FileCourier() override {
    if (has_posted_) ::unlink(path_.c_str());
  }

  void post(const std::optional<Invitation>& invitation) override {
    if (!invitation) return;
    const fs::path draft = concat(path_.string(), ".draft-", std::hex, random_number());
    try {
      if (::mkdir(path_.parent_path().c_str(), S_IRWXU) != 0 && errno != EEXIST) {
        os::throw_system_error(concat("make the folder ", path_.parent_path().string()));
      }
      write_privately(draft, text_of(*invitation));
      if (::rename(draft.c_str(), path_.c_str()) != 0) {
        os::throw_system_error(concat("write ", path_.string()));
      }
      has_posted_ = true;
    } catch (const Error& error) {
      ::unlink(draft.c_str());
      throw StartupError(concat("the job did not start: rank 0 on ", os::host_name(),
                                " can't invite the others: ", error.what(), ". ", advice));
    }
  }

  Invitation fetch() override {
    try {
      const std::string text = read_if_private(path_);
      const auto invitation = Invitation::parse(text);
      if (invitation && text == text_of(*invitation)) return *invitation;
      throw Error(concat(path_.string(), " is from another job, or another version of Relay"));
    } catch (const Error& error) {
      throw Error(concat(error.what(), ". Either rank 0 is not in Job::join(), or it sees another ",
                         "folder. ", advice));
    }
  }

 private:
  /// The file's name stands for the job's. It is inside too, where no renaming can change it.
  std::string text_of(const Invitation& invitation) const {
    return concat(invitation.to_text(), path_.filename().string(), '\n');
  }

  fs::path path_;
  bool has_posted_ = false;
};

}  // namespace

std::unique_ptr<Courier> by_file(const std::string& job_name) {
  return std::make_unique<FileCourier>(job_name);
}

}  // namespace relay::bootstrap
