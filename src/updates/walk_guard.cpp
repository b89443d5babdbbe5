#include "relay/updates/detail/walk_guard.hpp"

#include "api/two_threads.hpp"
#include "os/text.hpp"
#include "relay/base/error.hpp"
#include "relay/updates/detail/chute.hpp"

namespace relay::detail {

WalkGuard::Change::Change(const WalkGuard& guard, const char* call) {
  const Chute* const chute = guard.chute_;
  if (chute != nullptr && chute->updates().is_in_phase() && !chute->thread_guard().is_inherited()) {
    if (!entry_.emplace(chute->thread_guard()))
      throw MisuseError(concat(call, ": ", two_threads_message(chute->updates().job())));
    chute->await_appliers();
  }
  if (guard.is_in_use()) guard.reject(call);
  if (entry_) guard.before_change_();
}

WalkGuard& WalkGuard::operator=(const WalkGuard& other) {
  if (this == &other) return *this;
  const Change change{*this, "assigning to local()"};
  if (chute_ != nullptr) {
    require_placed_alike(other.placement_);
  } else {
    placement_ = other.placement_;
  }
  return *this;
}

void WalkGuard::require_placed_alike(const Placement& given) const {
  const auto refuse = [](const auto&... what) {
    throw MisuseError(concat("local() was given ", what...));
  };
  constexpr const char* advice =
      ", whose keys have other owners. Send its entries as updates, or keep them in a State";
  const Placement& own = placement_;
  if (given.ranks != own.ranks) refuse("the part of a job of another size", advice);
  if (given.array_size != own.array_size)
    refuse("the part of an array of another size. Send its elements as updates");
  if (own.array_size && (given.map == nullptr) != (own.map == nullptr)) {
    refuse(
        "the part of an array whose elements a loss would move in another way. Give both "
        "arrays the option keeps_owners, or neither");
  }
  if (given.rank != own.rank || (given.map && own.map && *given.map != *own.map))
    refuse("a part from before a regroup or a restore", advice);
}

// NOLINTBEGIN(performance-noexcept-move-constructor,bugprone-exception-escape)
WalkGuard::WalkGuard(WalkGuard&& other) : placement_(other.placement_) {
  const Change change{other, "moving from local()"};
}

WalkGuard& WalkGuard::operator=(WalkGuard&& other) {
  const Change change{other, "moving from local()"};
  *this = other;
  return *this;
}
// NOLINTEND(performance-noexcept-move-constructor,bugprone-exception-escape)

void WalkGuard::reject(const char* call) const {
  throw MisuseError(concat(
      call, ": rank ", placement_.rank,
      " did that inside the container's for_each(), erase_if() or operation, or while it holds an "
      "iterator, and it could move the entries under them. Do it before or after. To erase, use "
      "erase_if(), return Fate::drop, or call erase() of an Erasable map itself"));
}

}  // namespace relay::detail
