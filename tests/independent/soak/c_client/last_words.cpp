// Catches standard error, and reads the failure out of it when the library flushes the streams.
#include "last_words.hpp"

#include <stdio_ext.h>

#include <cstdlib>
#include <regex>
#include <utility>

namespace audit::soak {
namespace {

/// Of the LastWords that is in force, for the exit handler.
Diary* armed_diary = nullptr;

void complain_if_armed() {
  if (armed_diary != nullptr) armed_diary->complain("states", "a failure ran the exit handlers");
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

/// Any other reason is recorded as a broken link, which the checker never accepts.
relay::Failure parse_failure(const std::string& printed) {
  const std::string message = printed.substr(0, printed.find('\n'));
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
    : round_(round), stream_(fopencookie(this, "w", {nullptr, on_flush, nullptr, nullptr})) {
  std::FILE* const catcher = fopencookie(this, "w", {nullptr, on_print, nullptr, nullptr});
  if (stream_ == nullptr || catcher == nullptr) {
    throw std::system_error(errno, std::generic_category(), "catching standard error");
  }
  std::setvbuf(catcher, nullptr, _IONBF, 0);
  stderr = catcher;
  std::fputc('.', stream_);
  armed_diary = &round.diary;
  std::atexit(complain_if_armed);
}

LastWords::~LastWords() {
  armed_diary = nullptr;
  __fpurge(stream_);
  std::fclose(stream_);
  std::fclose(std::exchange(stderr, real_stderr_));
}

ssize_t LastWords::on_print(void* self, const char* bytes, std::size_t count) {
  LastWords& words = *static_cast<LastWords*>(self);
  if (words.printed_.ends_with('\n')) words.printed_.clear();
  words.printed_.append(bytes, count);
  words.printed_ns_ = now_ns();
  return static_cast<ssize_t>(count);
}

ssize_t LastWords::on_flush(void* self, const char*, std::size_t count) {
  static_cast<LastWords*>(self)->record();
  return static_cast<ssize_t>(count);
}

void LastWords::record() {
  round_.abandon(printed_ns_);
  round_.diary.note_failure(parse_failure(printed_));
  round_.diary.note("leaving");
}

}  // namespace audit::soak
