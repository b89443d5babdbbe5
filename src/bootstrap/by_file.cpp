// The courier under srun, mpirun and mpiexec: a private file in a folder that all hosts share.
#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

#include <cerrno>
#include <exception>
#include <filesystem>
#include <map>
#include <mutex>

#include "bootstrap/invitation.hpp"
#include "bootstrap/name_record.hpp"
#include "channel/handshake.hpp"
#include "os/address.hpp"
#include "os/descriptor.hpp"
#include "os/environment.hpp"
#include "os/file.hpp"
#include "os/socket.hpp"
#include "os/text.hpp"

namespace relay::bootstrap {
namespace {

namespace fs = std::filesystem;

constexpr const char* advice = "Set RELAY_JOIN_DIR to a folder of yours that all hosts share";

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
  if (::access(path.parent_path().c_str(), F_OK) != 0) os::forget_missing_name(path);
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
  FileCourier(const Launch& launch, const std::string& name)
      : rank_(launch.rank),
        keeps_record_(launch.is_first_on_host),
        path_(join_folder() / concat("invitation-", Secret{name}.fingerprint())),
        record_(concat(name, '\n', launch.step.occasion)),
        own_try_(concat(name, '\n', launch.step.occasion, "\nrank ", rank_)),
        second_try_(concat(name, '\n', launch.step.occasion, "\nrank ", rank_, " again")) {
    try {
      has_twin_ = rank_ != 0 && has_living_twin();
      if (!has_twin_ && (rank_ == 0 ? record_ : own_try_).claim()) return;
    } catch (const Error& error) {
      // The other hosts need only read the folder.
      if (rank_ != 0) return;
      fail_to_invite(error);
    }
    try_to_spend(rank_ == 0 ? record_ : second_try_);
    // Twins both go on, so that the other ranks hear of them without a timeout.
    if (!has_twin_) refuse_second_job();
  }

  ~FileCourier() override {
    if (keeps_record_) try_to_spend(record_);
    if (rank_ != 0 && (std::uncaught_exceptions() == 0 || record_.is_spent())) own_try_.withdraw();
    if (has_posted_) ::unlink(path_.c_str());
  }

  void post(const std::optional<Invitation>& invitation) override {
    if (!invitation) return;
    const fs::path draft = concat(path_.string(), ".draft-", std::hex, random_number());
    try {
      write_privately(draft, text_of(*invitation));
      if (::rename(draft.c_str(), path_.c_str()) != 0) {
        os::throw_system_error(concat("write ", path_.string()));
      }
      has_posted_ = true;
    } catch (const Error& error) {
      ::unlink(draft.c_str());
      fail_to_invite(error);
    }
  }

  Invitation fetch() override {
    if (record_.is_spent()) refuse_second_job();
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

  void confirm_rank() const override {
    if (!has_twin_ && !second_try_.is_spent()) return;
    throw StartupError(
        concat("the job did not start: a process on ", os::host_name(), " is rank ", rank_,
               ", and so is another. Two jobs may have the same ", "RELAY_JOB_NAME"),
        {rank_});
  }

 private:
  /// On this host. Unlike the record, the name of a socket goes with its process.
  bool has_living_twin() {
    const std::string name = concat("relay-try-", Secret{own_try_.path().string()}.fingerprint());
    const os::Address address = os::Address::local(name);
    sign_of_life_ = os::Socket::listen(address);
    if (sign_of_life_) return false;
    // Any user can take such a name.
    os::Socket call = os::Socket::open(address);
    return call.connect(address) == os::Connecting::connected &&
           call.peer_source() == std::to_string(::geteuid());
  }

  static void try_to_spend(const NameRecord& record) {
    try {
      record.spend();
    } catch (const Error&) {
      // The folder may be read-only here. Rank 0's claim keeps the name taken all the same.
      return;
    }
  }

  [[noreturn]] static void fail_to_invite(const Error& error) {
    throw StartupError(concat("the job did not start: rank 0 on ", os::host_name(),
                              " can't invite the others: ", error.what(), ". ", advice));
  }

  [[noreturn]] void refuse_second_job() const {
    throw StartupError(concat(
        "the job did not start: rank ", rank_, " on ", os::host_name(),
        " finds that this step or name has had its job, or a start that failed. Give each job its "
        "own srun or mpirun, or its own RELAY_JOB_NAME, such as run7-$sample",
        record_.is_spent() ? "" : ". Or a process on another host has this rank too",
        os::text_from_environment("RELAY_MIN_NODES")
            ? ". Or this rank is late, and the job has started without it, as RELAY_MIN_NODES "
              "allows"
            : ""));
  }

  /// The file's name stands for the job's. It is inside too, where no renaming can change it.
  std::string text_of(const Invitation& invitation) const {
    return concat(invitation.to_text(), path_.filename().string(), '\n');
  }

  Rank rank_;
  /// One process on each host, since the record may be of this host alone.
  bool keeps_record_;
  fs::path path_;
  NameRecord record_;
  /// It stays if this rank gives up or is killed while the job may still start, so that a loop's
  /// next input does not take its place.
  NameRecord own_try_;
  /// By this a later process of this rank tells the first, on whichever host that waits.
  NameRecord second_try_;
  std::optional<os::Socket> sign_of_life_;
  bool has_twin_ = false;
  bool has_posted_ = false;
};

}  // namespace

std::unique_ptr<Courier> by_file(const Launch& launch, int turn) {
  return std::make_unique<FileCourier>(launch, concat(turn, ' ', launch.step.name));
}

int next_turn(const Launch& launch) {
  static std::mutex mutex;
  // A program may join as it exits, so this is never destroyed.
  static auto& turns = *new std::map<std::string, int>;
  const std::scoped_lock lock{mutex};
  return turns[launch.step.name]++;
}

}  // namespace relay::bootstrap
