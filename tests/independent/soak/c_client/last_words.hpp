// Without convey_opt_SURVIVE, no call returns a failure. It is promised that the process prints the
// reason and the lost ranks, flushes its streams, and exits without running exit handlers.
// So a stream that always has a byte to flush records what was printed.
#pragma once

#include <cstdio>
#include <string>

#include "round.hpp"

namespace audit::soak {

class LastWords {
 public:
  explicit LastWords(Round& round);
  LastWords(const LastWords&) = delete;
  LastWords& operator=(const LastWords&) = delete;
  ~LastWords();

 private:
  static ssize_t on_print(void* self, const char* bytes, std::size_t count);
  static ssize_t on_flush(void* self, const char* bytes, std::size_t count);
  void record();

  Round& round_;
  std::string printed_;
  /// The flush may come much later, since leaving takes up to the timeout during a cut.
  Word printed_ns_ = now_ns();
  std::FILE* real_stderr_ = stderr;
  std::FILE* stream_;
};

}  // namespace audit::soak
