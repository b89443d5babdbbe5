// Catches standard error, and reads the failure out of it when the library flushes the streams.
#include "last_words.hpp"

#include <stdio_ext.h>
#include <sys/stat.h>

#include <cstdlib>
#include <regex>
#include <sstream>

namespace audit::soak {
namespace {

/// Of the LastWords that is in force, for the exit handler.
Diary* armed_diary = nullptr;

void complain_if_armed() {
  if (armed_diary != nullptr) armed_diary->complain("states", "a failure ran the exit handlers");
}

Word since_written_ns(int file) {
  struct stat status {};
  fstat(file, &status);
  const auto written = std::chrono::seconds{status.st_mtim.tv_sec} +
                       std::chrono::nanoseconds{status.st_mtim.tv_nsec};
  return (std::chrono::system_clock::now().time_since_epoch() - written).count();
}

/// From a list such as "1, 4-6".
std::vector<int> parse_ranks(const std::string& list) {
  std::vector<int> ranks;
  const std::regex range{R"((\d+)(?:-(\d+))?)"};
  for (std::sregex_iterator match{list.begin(), list.end(), range}, end; match != end; ++match) {
    const int last = std::stoi(match->str((*match)[2].matched ? 2 : 1));
    for (int rank = std::stoi(match->str(1)); rank <= last; ++rank) ranks.push_back(rank);
  }
  return ranks;
}

/// A long wait may still be logged after the failure has been printed, while the process leaves.
std::string last_message(const std::string& printed) {
  std::istringstream lines{printed};
  std::string message;
  for (std::string line; std::getline(lines, line);) {
    if (!line.starts_with("relay: waiting for ")) message = line;
  }
  return message;
}

/// Any other reason is recorded as a broken link, which the checker never accepts.
relay::Failure parse_failure(const std::string& printed) {
  const std::string message = last_message(printed);
  std::smatch match;
  if (!std::regex_search(message, match, std::regex{R"(lost ranks? ([-, \d]+))"})) {
    return {relay::Reason::broken_link, {}, message};
  }
  const bool is_excluded = message.find("without this process") != std::string::npos;
  return {is_excluded ? relay::Reason::excluded : relay::Reason::lost, parse_ranks(match[1]),
          message};
}

}  // namespace

LastWords::LastWords(Round& round)
    : round_(round),
      real_stderr_(dup(STDERR_FILENO)),
      printed_(memfd_create("stderr", MFD_CLOEXEC)),
      stream_(fopencookie(this, "w", {nullptr, on_flush, nullptr, nullptr})) {
  if (real_stderr_ < 0 || stream_ == nullptr || dup2(printed_, STDERR_FILENO) < 0) {
    throw std::system_error(errno, std::generic_category(), "catching standard error");
  }
  std::fputc('.', stream_);
  armed_diary = &round.diary;
  std::atexit(complain_if_armed);
}

LastWords::~LastWords() {
  armed_diary = nullptr;
  __fpurge(stream_);
  std::fclose(stream_);
  dup2(real_stderr_, STDERR_FILENO);
  close(real_stderr_);
  close(printed_);
}

ssize_t LastWords::on_flush(void* self, const char*, std::size_t count) {
  static_cast<LastWords*>(self)->record();
  return static_cast<ssize_t>(count);
}

void LastWords::record() {
  std::string printed(lseek(printed_, 0, SEEK_END), '\0');
  if (pread(printed_, printed.data(), printed.size(), 0) < 0) printed.clear();
  // The flush may come much later, since leaving takes up to the timeout during a cut.
  const Word printed_ns = now_ns() - since_written_ns(printed_);
  round_.abandon(printed_ns);
  round_.diary.note_failure(parse_failure(printed));
  round_.diary.note("leaving");
}

}  // namespace audit::soak
