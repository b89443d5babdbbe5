#include "relay/updates/detail/handle_anchor.hpp"

#include <thread>

namespace relay::detail {

HandleAnchor::~HandleAnchor() {
  shared_->is_gone = true;
  // A forked child has only a copy, and none of the other threads.
  if (updates_.thread_guard_.is_inherited()) return;
  while (shared_->visitors > 0) std::this_thread::yield();
  const int handles = shared_->handles_with_updates;
  updates_.handles_with_updates_ -= handles;
  if (handles == 0 || updates_.has_given_up_ || updates_.job().failure()) return;
  updates_.give_up(Reason::misuse,
                   "destroyed a container while a ThreadHandle still held updates for it. Destroy "
                   "the handle or flush() it first");
}

}  // namespace relay::detail
