#include "output/standard_output.hpp"

#include <poll.h>
#include <unistd.h>

#include <algorithm>
#include <cerrno>
#include <stdexcept>
#include <string>

#include "crew/collectives.hpp"

namespace kmer {
namespace {

void print_all(std::string_view bytes) {
  while (!bytes.empty()) {
    const ssize_t put = ::write(STDOUT_FILENO, bytes.data(), bytes.size());
    if (put >= 0) {
      bytes.remove_prefix(put);
    } else if (errno == EAGAIN) {
      pollfd stream{.fd = STDOUT_FILENO, .events = POLLOUT, .revents = 0};
      ::poll(&stream, 1, -1);
    } else if (errno != EINTR) {
      throw_file_error("write", "standard output");
    }
  }
}

}  // namespace

Spool::Spool() : file_(File::temporary("a file for standard output")) {}

void Spool::write_at(std::uint64_t offset, std::string_view bytes) {
  file_.write_at(offset, bytes);
  size_ = std::max(size_, offset + bytes.size());
}

void Spool::copy_to_standard_output(std::atomic<std::uint64_t>& offset) const {
  std::string room(1 << 16, '\0');
  for (; offset < size_; offset += room.size()) {
    print_all({room.data(), file_.read_at(offset, room)});
  }
}

StandardOutput::StandardOutput(Team& team, Printing& printing) : team_(team), printing_(printing) {
  Printing known = Printing::not_begun;
  for (const Printing each : gather(team, printing)) known = std::max(known, each);
  known = broadcast(team, known);
  if (known == Printing::left_to_another) {
    throw std::runtime_error(
        "rank 0 was lost while it wrote to standard output, which may be cut short. Discard that "
        "and start again. Output to a file survives such a loss");
  }
  printing_ = known == Printing::done ? Printing::done : Printing::not_begun;
  if (team.is_lead()) spool_ = std::make_shared<Spool>();
}

void StandardOutput::print() {
  if (printing_ == Printing::done) return;
  // Until the lead has published the files, its loss leaves no doubt that nothing was printed.
  barrier(team_);
  printing_ = spool_ ? Printing::left_to_this : Printing::left_to_another;
  // No byte is printed before every process knows that some may have been.
  barrier(team_);
  if (!spool_) return;
  std::atomic<std::uint64_t> printed_bytes = 0;
  const auto copy = [&] {
    // If a write fails, this process must not vouch that nothing was printed.
    printing_ = Printing::left_to_another;
    spool_->copy_to_standard_output(printed_bytes);
    printing_ = Printing::done;
  };
  team_.attend_during(copy, printed_bytes);
}

}  // namespace kmer
