// window.h must describe the very bytes that window.hpp does.
#include <cstddef>

#include "relay/base/detail/thread_guard.hpp"
#include "relay/base/window.h"
#include "relay/base/window.hpp"

namespace relay::detail {

#define RELAY_SAME_FIELD(Type, CType, field)                       \
  static_assert(offsetof(Type, field) == offsetof(CType, field) && \
                sizeof(Type) == sizeof(CType) &&                   \
                sizeof(decltype(Type::field)) == sizeof(decltype(CType::field)))

RELAY_SAME_FIELD(Turn, relay_turn, link);
RELAY_SAME_FIELD(Turn, relay_turn, tag);
RELAY_SAME_FIELD(WriteWindow, relay_write_window, next);
RELAY_SAME_FIELD(WriteWindow, relay_write_window, end);
RELAY_SAME_FIELD(WriteWindow, relay_write_window, constant);
RELAY_SAME_FIELD(WriteWindow, relay_write_window, narrow_end);
RELAY_SAME_FIELD(PushState, relay_push_state, turns);
RELAY_SAME_FIELD(PushState, relay_push_state, windows);
RELAY_SAME_FIELD(PushState, relay_push_state, record_bytes);
RELAY_SAME_FIELD(PushState, relay_push_state, targets);
RELAY_SAME_FIELD(PushState, relay_push_state, direct_targets);
RELAY_SAME_FIELD(PullState, relay_pull_state, next);
RELAY_SAME_FIELD(PullState, relay_pull_state, end);
RELAY_SAME_FIELD(PullState, relay_pull_state, senders);
RELAY_SAME_FIELD(PullState, relay_pull_state, record_bytes);
RELAY_SAME_FIELD(PullState, relay_pull_state, tag_mask);

static_assert(offsetof(ThreadMarks, passing) == offsetof(relay_thread_marks, passing));
static_assert(escape_word == relay_escape_word);
static_assert(write_ahead_bytes == relay_write_ahead_bytes);
static_assert(read_ahead_bytes == relay_read_ahead_bytes);

}  // namespace relay::detail
