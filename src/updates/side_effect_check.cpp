#include "updates/side_effect_check.hpp"

#include <algorithm>
#include <exception>

#include "relay/base/error.hpp"
#include "relay/updates/detail/chute.hpp"

namespace relay::detail {
namespace {

std::uint64_t digest_of(const KeptPart& part) {
  if (part.digest) return part.digest();
  throw MisuseError(
      "run_resumable: the container has an operation of your own, and another holds values that "
      "Relay can't compare to see that the operation leaves them alone. Destroy that one first, or "
      "use run() for this phase");
}

}  // namespace

SideEffectCheck::SideEffectCheck(Updates& updates, const KeptPart& resumed)
    : updates_(updates),
      resumed_(resumed),
      items_handled_before_(items_handled()),
      digests_before_(digests()) {}

void SideEffectCheck::require_none() const {
  if (!std::ranges::includes(items_handled_before_, items_handled())) {
    throw MisuseError(
        "run_resumable: a mailbox's handler or another container's operation of your own ran in "
        "this phase. After a loss it would run again, while the resumed container keeps what it "
        "has. Send those items in a phase of their own, or use run() for this phase");
  }
  if (digests() != digests_before_) {
    throw MisuseError(
        "run_resumable: the container has an operation of your own, and another container changed "
        "in this phase. A loss would undo that change and keep what the operation has made of it. "
        "Keep both in one value, change the other in a phase of its own, or use run() for this "
        "phase");
  }
}

bool SideEffectCheck::finds_none() const noexcept {
  try {
    require_none();
    return true;
  } catch (const std::exception&) {
    return false;
  }
}

std::map<std::size_t, std::uint64_t> SideEffectCheck::items_handled() const {
  std::map<std::size_t, std::uint64_t> counts;
  for (const Chute* const chute : updates_.chutes_) {
    if (!chute->runs_programs_code_ || chute->kept_part_ == &resumed_) continue;
    if (const std::uint64_t count = chute->items_pulled()) counts[chute->number_] = count;
  }
  return counts;
}

SideEffectCheck::Digests SideEffectCheck::digests() const {
  Digests found;
  const auto resumed = std::ranges::find(updates_.chutes_, &resumed_, &Chute::kept_part_);
  if (!(*resumed)->runs_programs_code_) return found;
  updates_.show_life_during([&] {
    for (const Updates* const updates : updates_.all_of_its_job()) {
      for (const Chute* const chute : updates->chutes_) {
        const KeptPart* const part = chute->kept_part_;
        if (part != nullptr && part != &resumed_ && part->entries() > 0)
          found[{updates, chute->number_}] = digest_of(*part);
      }
    }
  });
  return found;
}

}  // namespace relay::detail
