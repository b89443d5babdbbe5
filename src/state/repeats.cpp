#include "state/repeats.hpp"

#include <span>

namespace relay::state {
namespace {

/// Whether the commit has a phase of that call. A plain loop counts only if it has phases left,
/// since a process may pass over one that others skip.
bool has_begun(const Call& call, const Manifest& commit) {
  const bool is_amid_call =
      commit.call.is_resumable == call.is_resumable && commit.call.end > commit.phases;
  return call.is_resumable ? call.end <= commit.phases || is_amid_call
                           : is_amid_call && call.end == commit.call.end;
}

}  // namespace

Keeper::Repeats::Repeats(Exchange& exchange, Contents& contents, Committer& committer)
    : exchange_(exchange), contents_(contents), committer_(committer) {}

bool Keeper::Repeats::note_call(const Call& call) {
  // Python makes a call for each phase of a resumable loop, which then still counts as one.
  if (!call_.is_resumable || call.end > call_.end) call_ = call;
  const bool is_first = calls_++ == 0;
  const std::uint64_t phases = committer_.phases();
  if (phases == 0 || phases != restored_phases_) return false;
  if (has_begun(call, last())) return true;
  if (is_first && call.end <= phases)
    changed_at_first_ = find_own_changes(/*looks_for_writes=*/true);
  return false;
}

CallRecord Keeper::Repeats::record(bool is_by_call) const {
  if (!is_by_call || call_.may_break_off) return {};
  return {call_.end, call_.is_resumable};
}

std::set<std::size_t> Keeper::Repeats::find_own_changes(bool looks_for_writes) {
  contents_.find_new_parts();
  std::set<std::size_t> changed;
  for (const std::size_t container : contents_.containers()) {
    if (looks_for_writes ? !committer_.is_as_committed(container)
                         : committer_.has_sent_updates(container))
      changed.insert(container);
  }
  return changed;
}

Keeper::Repeats::Changes Keeper::Repeats::find_changes(bool looks_for_writes) {
  const bool has_other_values = contents_.digest_of_values() != checksum_of(last().values);
  Changes changes{.of_containers = find_own_changes(looks_for_writes).size(),
                  .of_values = has_other_values ? 1U : 0U};
  exchange_.add_up_words(std::as_writable_bytes(std::span{&changes, 1}));
  return changes;
}

Keeper::Repeats::Undoing Keeper::Repeats::judge(const Call& call) {
  if (!call.is_resumable) return judge_plain();
  contents_.require_unchanged();
  // A program may skip many calls, and to find a write takes a pass over each container.
  const Changes changes = find_changes(calls_ == 1 || call.end >= committer_.phases());
  return {.of_values = changes.any(), .of_containers = changes.of_containers > 0};
}

/// Its body may go by values that each attempt sets anew, such as the job's size, and by containers
/// that it adapts before the first call.
Keeper::Repeats::Undoing Keeper::Repeats::judge_plain() {
  struct Counts {
    std::uint64_t changed;
    std::uint64_t adapted;
  };
  const std::set<std::size_t> changed = find_own_changes(/*looks_for_writes=*/calls_ > 1);
  std::vector<Counts> by_container;
  for (std::size_t container = 0; container < contents_.parts().size(); ++container) {
    by_container.push_back(
        {changed.count(container), calls_ == 1 ? 1U : changed_at_first_.count(container)});
  }
  exchange_.add_up_words(std::as_writable_bytes(std::span{by_container}));
  Undoing undoing;
  for (const std::size_t container : contents_.containers()) {
    if (by_container[container].adapted > 0 || contents_.later().is_new_in_phase(container)) {
      undoing.spared.push_back(container);
    } else if (by_container[container].changed > 0) {
      undoing.of_containers = true;
    }
  }
  return undoing;
}

}  // namespace relay::state
