#include "os/descriptor.hpp"

#include <fcntl.h>
#include <pthread.h>
#include <sys/resource.h>
#include <unistd.h>

#include <cerrno>
#include <filesystem>
#include <mutex>
#include <system_error>
#include <unordered_set>
#include <vector>

#include "os/text.hpp"

namespace relay::os {
namespace {

/// The descriptors that a forked child must not keep.
class Withheld {
 public:
  /// Never destroyed: a Job with static lifetime closes its descriptors during exit.
  static Withheld& instance() {
    static auto* const withheld = new Withheld;
    return *withheld;
  }

  void add(int number) {
    const std::scoped_lock lock{mutex_};
    numbers_.insert(number);
  }

  void remove(int number) {
    const std::scoped_lock lock{mutex_};
    numbers_.erase(number);
  }

 private:
  Withheld() {
    ::pthread_atfork([] { instance().mutex_.lock(); }, [] { instance().mutex_.unlock(); },
                     [] { instance().release_in_child(); });
  }

  /// The numbers stay taken, so that the child's copies of their owners close nothing else.
  void release_in_child() {
    const int placeholder = ::open("/dev/null", O_RDWR | O_CLOEXEC);
    for (const int number : numbers_) ::dup3(placeholder, number, O_CLOEXEC);
    ::close(placeholder);
    mutex_.unlock();
  }

  std::mutex mutex_;
  std::unordered_set<int> numbers_;
};

constexpr const char* advice_on_memory =
    ". Free some memory, raise its limit or lower RELAY_MEMORY_BYTES";

std::string describe_refusal(const std::string& action, int code) {
  return concat("could not ", action, ": ", std::generic_category().message(code));
}

}  // namespace

void throw_system_error(const std::string& action) {
  const int code = errno;
  const std::string what = describe_refusal(action, code);
  switch (code) {
    case EMFILE:
    case ENFILE:
      throw Exhausted(what + ". Raise the limit on open descriptors (ulimit -n)");
    case ENOMEM:
    case ENOBUFS:
      throw OutOfMemory(what + advice_on_memory);
    case ENOSPC:
    case EDQUOT:
    case EFBIG:
      throw Error(what + ". Make room on that disk, or raise its limit");
    default:
      throw Error(what);
  }
}

void throw_error_of_memory(const std::string& action) {
  const int code = errno;
  if (code != ENOSPC && code != EFBIG) throw_system_error(action);
  throw OutOfMemory(describe_refusal(action, code) + advice_on_memory);
}

void raise_descriptor_limit() {
  rlimit limit{};
  if (::getrlimit(RLIMIT_NOFILE, &limit) != 0) return;
  limit.rlim_cur = limit.rlim_max;
  ::setrlimit(RLIMIT_NOFILE, &limit);
}

void reserve_standard_streams() {
  for (const int stream : {STDIN_FILENO, STDOUT_FILENO, STDERR_FILENO}) {
    if (::fcntl(stream, F_GETFD) >= 0) continue;
    const int number = ::open("/dev/null", stream == STDIN_FILENO ? O_WRONLY : O_RDONLY);
    if (number > STDERR_FILENO) ::close(number);
  }
}

void close_descriptors_from(int first) {
  std::vector<int> numbers;
  for (const auto& entry : std::filesystem::directory_iterator{"/proc/self/fd"}) {
    numbers.push_back(std::stoi(entry.path().filename()));
  }
  for (const int number : numbers) {
    if (number >= first) ::close(number);
  }
}

Descriptor& Descriptor::operator=(Descriptor&& other) noexcept {
  if (this != &other) {
    close();
    number_ = std::exchange(other.number_, -1);
  }
  return *this;
}

Descriptor Descriptor::checked(int number, const char* action) {
  if (number < 0) throw_system_error(action);
  return Descriptor{number};
}

void Descriptor::close() {
  if (number_ >= 0) ::close(release());
}

int Descriptor::release() {
  Withheld::instance().remove(number_);
  return std::exchange(number_, -1);
}

void Descriptor::withhold_from_children() const {
  Withheld::instance().add(number_);
}

}  // namespace relay::os
