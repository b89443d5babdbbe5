#include "input/unread_input.hpp"

#include <fmt/format.h>
#include <poll.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <cerrno>
#include <cstdlib>
#include <stdexcept>

#include "input/deflate_decoder.hpp"

namespace kmer {
namespace {

using Room = std::array<char, 1 << 16>;

/// MPICH's launcher, for one, gives the other ranks a pipe that it never closes.
bool is_sure_to_end() {
  const auto is_set = [](const char* name) { return std::getenv(name) != nullptr; };
  if (is_set("RELAY_NODE_RANK")) return true;
  if (is_set("PMI_FD") || is_set("PMI_PORT")) return false;
  return is_set("OMPI_COMM_WORLD_RANK") || is_set("SLURM_STEP_ID");
}

}  // namespace

UnreadInput::UnreadInput(const FileVersion& of_reader) {
  struct stat status {};
  has_ended_ = ::isatty(STDIN_FILENO) != 0 || ::fstat(STDIN_FILENO, &status) != 0 ||
               FileVersion{status}.is_same_file(of_reader);
}

bool UnreadInput::take_some(int wait_ms) {
  pollfd watch{STDIN_FILENO, POLLIN, 0};
  if (has_ended_ || ::poll(&watch, 1, wait_ms) <= 0) return false;
  Room room;
  const ssize_t got = ::read(STDIN_FILENO, room.data(), room.size());
  has_ended_ = got == 0 || (got < 0 && errno != EAGAIN && errno != EINTR);
  if (got <= 0) return false;
  checksum_ = DeflateDecoder::checksum(checksum_, std::span{room}.first(got));
  bytes_ += got;
  return true;
}

void UnreadInput::require_start_of(Team& team, const File& copy) {
  const std::uint64_t size = copy.size();
  const int wait_ms = is_sure_to_end() ? 20 : 0;
  while (bytes_ <= size && !has_ended_ && (take_some(wait_ms) || wait_ms > 0)) team.attend();
  for (Room room; compared_bytes_ < bytes_; team.attend()) {
    const auto wanted = std::span{room}.first(std::min(room.size(), bytes_ - compared_bytes_));
    if (copy.read_at(compared_bytes_, wanted) < wanted.size()) break;
    checksum_of_copy_ = DeflateDecoder::checksum(checksum_of_copy_, wanted);
    compared_bytes_ += wanted.size();
  }
  if (compared_bytes_ == bytes_ && checksum_of_copy_ == checksum_) return;
  throw std::runtime_error(
      fmt::format("only rank 0's standard input is read, so that of rank {}, which differs, would "
                  "go uncounted. "
                  "Give files, or send all the reads to rank 0",
                  team.rank()));
}

}  // namespace kmer
