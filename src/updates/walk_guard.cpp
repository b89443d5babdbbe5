#include "relay/updates/detail/walk_guard.hpp"

#include "os/text.hpp"
#include "relay/base/error.hpp"

namespace relay::detail {

WalkGuard& WalkGuard::operator=(const WalkGuard& other) {
  if (this == &other) return *this;
  reject_if_in_use("assigning to local()");
  if (is_attached_ && other.ranks_ != ranks_) {
    throw MisuseError(
        "local() was given the part of a job of another size, whose keys have other owners. Send "
        "its entries as updates, or keep them in a State");
  }
  ranks_ = other.ranks_;
  return *this;
}

// NOLINTBEGIN(performance-noexcept-move-constructor,bugprone-exception-escape)
WalkGuard::WalkGuard(WalkGuard&& other) : rank_(other.rank_), ranks_(other.ranks_) {
  other.reject_if_in_use("moving from local()");
}

WalkGuard& WalkGuard::operator=(WalkGuard&& other) {
  other.reject_if_in_use("moving from local()");
  *this = other;
  return *this;
}
// NOLINTEND(performance-noexcept-move-constructor,bugprone-exception-escape)

void WalkGuard::reject(const char* call) const {
  throw MisuseError(concat(
      call, ": rank ", rank_,
      " did that inside the container's for_each(), erase_if() or operation, or while it holds an "
      "iterator, and it could move the entries under them. Do it before or after. To erase, use "
      "erase_if(), return Fate::drop, or call erase() of an Erasable map itself"));
}

}  // namespace relay::detail
