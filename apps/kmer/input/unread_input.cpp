#include "input/unread_input.hpp"

#include <fmt/format.h>
#include <poll.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <cerrno>
#include <iostream>
#include <stdexcept>

#include "input/deflate_decoder.hpp"
#include "input/input_writer.hpp"

namespace kmer {
namespace {

using Room = std::array<char, 1 << 16>;

[[noreturn]] void throw_differing(const Team& team) {
  throw std::runtime_error(
      fmt::format("only rank 0's standard input is read, so that of rank {}, which differs, would "
                  "go uncounted. Give files, or send all the reads to rank 0",
                  team.rank()));
}

}  // namespace

void StreamSum::add(std::span<const char> more) {
  checksum = DeflateDecoder::checksum(checksum, more);
  bytes += more.size();
}

void StreamSum::extend(Team& team, const File& file, std::uint64_t end) {
  for (Room room; bytes < end; team.attend()) {
    const auto wanted = std::span{room}.first(std::min(room.size(), end - bytes));
    if (file.read_at(bytes, wanted) < wanted.size()) break;
    add(wanted);
  }
}

UnreadInput::UnreadInput(const FileVersion& of_reader) : of_reader_(of_reader) {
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
  taken_.add(std::span{room}.first(got));
  return true;
}

void UnreadInput::require_start_of(Team& team, const File& copy) {
  take_rest(team, copy.size(), !has_ended_ && is_standard_input_sure_to_end(of_reader_));
  of_copy_.extend(team, copy, taken_.bytes);
  if (of_copy_ != taken_) throw_differing(team);
}

void UnreadInput::require_none_or_all_of(Team& team, const StreamSum& copy) {
  take_rest(team, copy.bytes, !has_ended_ && is_standard_input_sure_to_end(of_reader_));
  if (taken_.bytes == 0) return;
  take_rest(team, copy.bytes, /*waits=*/taken_.bytes < copy.bytes);
  if (taken_ != copy) throw_differing(team);
}

void UnreadInput::take_rest(Team& team, std::uint64_t most_bytes, bool waits) {
  constexpr int wait_ms = 20;
  constexpr int silent_turns_before_a_notice = 750;
  for (int silent_turns = 0; taken_.bytes <= most_bytes && !has_ended_; team.attend()) {
    if (take_some(waits ? wait_ms : 0)) continue;
    if (!waits) break;
    if (++silent_turns == silent_turns_before_a_notice) {
      std::cerr << fmt::format(
          "relay-kmer: rank {} waits for its standard input to end. If that has no reads, give it "
          "/dev/null\n",
          team.rank());
    }
  }
}

}  // namespace kmer
