// The reply to a request, and how the asker verifies it. A reply follows from its request, so the
// asker can replay its keys and tally what should have come back, and from whom.
#pragma once

#include <cstdint>

#include "workload/stream.hpp"
#include "workload/tally.hpp"

namespace bench {

using Request = Update<16>;
using Reply = Update<16>;

/// It differs from the request, so that an echo does not pass for it.
inline Reply reply_to(const Request& request) {
  return {{request.key(), ~request.value()}};
}

inline void note_reply(Tally& tally, const Reply& reply, int replier) {
  tally.note(reply.key());
  tally.checksum += weigh(reply.key() + static_cast<std::uint64_t>(replier), reply.value());
}

/// The tally of the replies that are due for these keys.
template <typename Pattern>
Tally replies_due_for(KeyStream keys, const Pattern& pattern) {
  Tally due;
  for (; !keys.empty(); keys.pop()) {
    const Request request = Request::from_key(key_under(pattern, keys.front()));
    note_reply(due, reply_to(request), pattern.owner(request.key()));
  }
  return due;
}

}  // namespace bench
