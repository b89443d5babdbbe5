#include "input/pipes.hpp"

#include <fcntl.h>
#include <fmt/format.h>
#include <poll.h>
#include <sys/file.h>
#include <sys/ioctl.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <cerrno>
#include <stdexcept>
#include <vector>

#include "crew/collectives.hpp"
#include "reads/host.hpp"

namespace kmer {
namespace {

constexpr int buffer_bytes = 1 << 20;
constexpr int wait_ms = 20;

/// Where the other processes of the host find a copy.
struct Offer {
  std::size_t input = 0;
  FileVersion pipe;
  FileVersion file;
  pid_t process = 0;
  int descriptor = 0;
};

File open_pipe(const InputFile& input) {
  // Without O_NONBLOCK, opening a pipe would wait for a writer.
  const int descriptor = input.origin == Origin::standard_input
                             ? ::fcntl(STDIN_FILENO, F_DUPFD_CLOEXEC, 0)
                             : ::open(input.path.c_str(), O_RDONLY | O_CLOEXEC | O_NONBLOCK);
  if (descriptor < 0) throw_file_error("open", input.path);
  ::fcntl(descriptor, F_SETPIPE_SZ, buffer_bytes);
  return {descriptor, input.path};
}

/// A process that can't reach the copy leaves the reading to those that can.
void take_up(const Offer& offer, InputFile& input) {
  const std::string path = fmt::format("/proc/{}/fd/{}", offer.process, offer.descriptor);
  const auto version = FileVersion::at(path);
  if (!version || !version->may_be_unchanged_since(offer.file)) return;
  const int descriptor = ::open(path.c_str(), O_RDONLY | O_CLOEXEC);
  if (descriptor >= 0) input.examine({descriptor, input.path}, /*holds_it_open=*/true);
}

/// Whatever is written to such a pipe would go uncounted.
void refuse_unread_pipe(const InputFile& input, const Offer* offer) {
  const auto own = FileVersion::at(input.path);
  if (!own || (offer != nullptr && own->is_same_file(offer->pipe))) return;
  throw std::runtime_error(fmt::format(
      "{} is a pipe on {}, but only rank 0 reads pipes. Write its content to a file, or to a pipe "
      "that only rank 0's host has",
      input.path, host_name()));
}

/// Relay fills a closed descriptor with /dev/null too.
bool is_standard_input_null() {
  struct stat own {};
  struct stat null {};
  return ::fstat(STDIN_FILENO, &own) == 0 && ::stat("/dev/null", &null) == 0 &&
         S_ISCHR(own.st_mode) && own.st_rdev == null.st_rdev;
}

/// A silent pipe may yet bring reads, or may never end, so it can be neither ignored nor awaited.
void refuse_unread_standard_input(const relay::Job& job) {
  if (job.node_count() > 1) {
    throw std::runtime_error(
        "only rank 0 gets standard input, so that of the other nodes would go uncounted. Give "
        "files, or a named pipe that only rank 0's host has");
  }
  const relay::Rank launch_rank = job.launch_rank(job.rank());
  if (launch_rank == lead || is_standard_input_null()) return;
  throw std::runtime_error(fmt::format(
      "only rank 0's standard input is read, so that of rank {} would go uncounted. Give the other "
      "ranks /dev/null, as `srun --input=0` does, or give files or a named pipe",
      launch_rank));
}

/// A rank whose launcher is hidden makes a job of its own, and gets nothing. Its result would
/// replace that of rank 0.
[[noreturn]] void refuse_empty_standard_input() {
  throw std::runtime_error(
      "standard input is empty. If there really are no reads, give an empty file. Under a "
      "launcher, "
      "have any wrapper or container pass on its input and variables");
}

/// Such ranks would also share out a named pipe among their jobs.
void become_only_reader(const File& pipe) {
  if (::flock(pipe.descriptor(), LOCK_EX | LOCK_NB) == 0 || errno != EWOULDBLOCK) return;
  throw std::runtime_error(
      pipe.name() +
      " is being read by another job. Under a launcher, have any wrapper or container pass on its "
      "variables");
}

}  // namespace

void Pipes::copy_and_share(Team& team, std::span<InputFile> inputs) {
  if (std::ranges::count(inputs, Origin::standard_input, &InputFile::origin) > 0)
    refuse_unread_standard_input(team.job());
  if (is_reader_ && copies_.empty()) open_all(inputs);
  drain_all(team);
  std::vector<Offer> offers;
  for (const Copy& copy : copies_) {
    InputFile& input = inputs[copy.input];
    if (input.origin == Origin::standard_input && copy.bytes == 0) refuse_empty_standard_input();
    if (!input.is_here()) input.examine(copy.file.duplicate(), /*holds_it_open=*/true);
    offers.push_back(
        {copy.input, copy.pipe.version(), copy.file.version(), ::getpid(), copy.file.descriptor()});
  }
  offers = broadcast(team, offers);

  const relay::Job& job = team.job();
  // If the reader has been lost, there is nothing to compare a pipe with.
  const bool has_reader = job.generation() == 0 || !offers.empty();
  if (job.host_of(team.rank()) != job.host_of(lead)) offers.clear();
  for (std::size_t index = 0; index < inputs.size(); ++index) {
    if (inputs[index].is_here()) continue;
    const auto found = std::ranges::find(offers, index, &Offer::input);
    const Offer* const offer = found == offers.end() ? nullptr : &*found;
    if (inputs[index].origin == Origin::pipe && has_reader)
      refuse_unread_pipe(inputs[index], offer);
    if (offer != nullptr) take_up(*offer, inputs[index]);
  }
}

void Pipes::require_no_more() const {
  for (const Copy& copy : copies_) {
    int bytes = 0;
    const int pipe = copy.pipe.descriptor();
    if (::isatty(pipe) != 0 || ::ioctl(pipe, FIONREAD, &bytes) != 0 || bytes <= 0) continue;
    throw std::runtime_error(fmt::format(
        "{} got more after its end. Keep it open between writers, as with `(cat A; cat B) > PIPE`",
        copy.pipe.name()));
  }
}

void Pipes::open_all(std::span<const InputFile> inputs) {
  for (std::size_t index = 0; index < inputs.size(); ++index) {
    const InputFile& input = inputs[index];
    if (input.origin == Origin::file) continue;
    File pipe = open_pipe(input);
    for (const Copy& other : copies_) {
      if (!other.pipe.version().is_same_file(pipe.version())) continue;
      throw std::runtime_error(input.path + " is given twice, but can be read only once");
    }
    if (input.origin == Origin::pipe) become_only_reader(pipe);
    copies_.push_back({index, std::move(pipe), File::temporary("a copy of " + input.path)});
  }
}

/// All at once, since one writer may feed several in turn.
void Pipes::drain_all(Team& team) {
  std::vector<char> room(copies_.empty() ? 0 : buffer_bytes);
  while (!std::ranges::all_of(copies_, &Copy::is_whole)) {
    team.move_to(Step::indexing);
    team.attend();
    std::vector<pollfd> watched;
    for (const Copy& copy : copies_) {
      watched.push_back({copy.is_whole ? -1 : copy.pipe.descriptor(), POLLIN, 0});
    }
    ::poll(watched.data(), watched.size(), wait_ms);
    auto watch = watched.begin();
    for (Copy& copy : copies_) {
      if ((watch++)->revents == 0) continue;
      const ssize_t got = ::read(copy.pipe.descriptor(), room.data(), room.size());
      if (got < 0 && (errno == EAGAIN || errno == EINTR)) continue;
      if (got < 0) throw_file_error("read", copy.pipe.name());
      copy.file.write_at(copy.bytes, {room.data(), static_cast<std::size_t>(got)});
      copy.bytes += got;
      copy.is_whole = got == 0;
    }
  }
}

}  // namespace kmer
