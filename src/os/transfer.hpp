// The result of one send or receive.
#pragma once

#include <sys/types.h>

#include <cstddef>

namespace relay::os {

struct Transfer {
  enum class Result {
    moved,
    would_block,
    try_later,  ///< The system has no room for descriptors in transit, and won't say when it has.
    finished,   ///< The peer closed in good order, as its kernel does when it exits.
    broken,
  };

  /// From what a call of the system has just returned, and errno.
  static Transfer of_call(ssize_t count);

  Result result = Result::moved;
  std::size_t bytes = 0;
  /// It is broken because this host's kernel has stopped trying, and on no word from the peer.
  bool is_abandoned = false;
};

}  // namespace relay::os
