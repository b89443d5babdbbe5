// Without convey_opt_SURVIVE, no call returns a failure. It is promised that the process prints the
// reason and the lost ranks, flushes its streams, and exits without running exit handlers.
// So a stream that always has a byte to flush records what was printed.
#pragma once

#include <cstdio>

#include "round.hpp"

namespace audit::soak {

class LastWords {
 public:
  explicit LastWords(Round& round);
  LastWords(const LastWords&) = delete;
  LastWords& operator=(const LastWords&) = delete;
  ~LastWords();

 private:
  static ssize_t on_flush(void* self, const char* bytes, std::size_t count);
  void record();

  Round& round_;
  int real_stderr_;
  int printed_;  ///< A file in memory, in place of standard error.
  std::FILE* stream_;
};

}  // namespace audit::soak
