#include "check/commits.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <map>
#include <set>
#include <span>

namespace chaos {
namespace {

using Member = StateRecord::Member;

bool has_any_of(const StateRecord& generation, std::span<const Member> members) {
  return std::ranges::any_of(members, [&](const Member& member) {
    return std::ranges::count(generation.members, member.process, &Member::process) > 0;
  });
}

class CommitCheck {
 public:
  CommitCheck(const StateSettings& settings, Report& report)
      : settings_(settings), report_(report) {}

  void take(const StateRecord& generation) {
    if (first_ == nullptr) first_ = &generation;
    // By phase: the first that any member told of.
    std::map<std::uint64_t, CommitSeen> commits;
    std::optional<std::uint64_t> restored;
    for (const Member& member : generation.members) {
      if (member.abort) check_abort(generation, member);
      for (const CommitSeen& seen : member.seen) {
        if (!seen.error.empty()) {
          add(generation, member,
              fmt::format("found the wrong contents in {}, after {} phase {}", seen.error,
                          seen.is_restore ? "restoring" : "committing", seen.phase));
        }
        if (seen.is_restore && !restored) restored = seen.phase;
        const CommitSeen& first = commits.try_emplace(seen.phase, seen).first->second;
        if (seen.stamp != first.stamp || (seen.is_restore && seen.phase != restored)) {
          add(generation, member,
              fmt::format("has another commit than the rest, of phase {}", seen.phase));
        }
      }
    }
    count(generation, commits.size());
    if (commits.empty()) return;
    check_restore(generation, commits.begin()->second);
    confirmed_ = commits.rbegin()->second;
    holders_ = &generation;
  }

 private:
  /// A commit that nobody was told of may have taken effect, but no second one.
  void check_restore(const StateRecord& generation, const CommitSeen& restored) {
    const bool is_same = restored.phase == confirmed_.phase && restored.stamp == confirmed_.stamp;
    const bool is_next =
        restored.phase == confirmed_.phase + 1 && restored.previous_stamp == confirmed_.stamp;
    const bool is_afresh = restored.phase == 0 && settings_.may_start_afresh;
    if (is_same || is_next || (is_afresh && !is_promised(generation))) return;
    report_.add("P11",
                restored.phase < confirmed_.phase
                    ? fmt::format("{} undid a commit: it restored phase {}, after {} was done",
                                  generation.name, restored.phase, confirmed_.phase)
                    : fmt::format("{} restored a phase {} that was not built on the phase {} "
                                  "that was done",
                                  generation.name, restored.phase, confirmed_.phase));
  }

  void check_abort(const StateRecord& generation, const Member& member) {
    const bool is_gone = member.abort->find("the committed state is gone") != std::string::npos;
    const bool is_excused = is_gone ? !is_promised(generation) && !settings_.may_start_afresh
                                    : generation.has_disk_failed;
    if (!is_excused) {
      add(generation, member,
          fmt::format("was told \"{}\", which the faults do not explain", *member.abort));
    }
    const auto differs = [&](const Member& other) {
      return (other.abort && other.abort != member.abort) || (is_gone && !other.seen.empty());
    };
    if (std::ranges::any_of(generation.members, differs)) {
      add(generation, member, fmt::format("was told \"{}\", but others were not", *member.abort));
    }
  }

  /// The one rule: the state is back if no more machines have failed than there are copies, and a
  /// process that has caught up stays, whoever has come or left meanwhile. All that stay have
  /// caught up once a generation has begun soundly, and the count then starts again.
  bool is_promised(const StateRecord& generation) const {
    if (settings_.has_directory) return true;
    const StateRecord* const start = holders_ != nullptr ? holders_ : first_;
    std::vector<Member> caught_up = start->members;
    std::set<std::uint64_t> leavers;
    const auto holds_in = [&](const StateRecord& later) {
      // Before the first restore there are no copies, and any one knows that nothing was committed.
      return has_any_of(later, caught_up) &&
             (holders_ == nullptr || !have_too_many_failed(later, caught_up, leavers));
    };
    for (const StateRecord& earlier : std::span{start, &generation}) {
      if (&earlier != start && std::ranges::any_of(earlier.members, &Member::has_seen_hand_over)) {
        if (!holds_in(earlier)) return false;
        caught_up = earlier.members;
        if (holders_ != nullptr)
          std::erase_if(caught_up, [](const Member& member) { return !member.is_heir; });
      }
      for (const Member& member : earlier.members) {
        if (member.has_left) leavers.insert(member.process);
      }
    }
    return holds_in(generation);
  }

  /// A job of too few machines outlives all but one, or as many processes as it has copies.
  bool have_too_many_failed(const StateRecord& generation, std::span<const Member> holders,
                            const std::set<std::uint64_t>& leavers) const {
    std::set<std::string> nodes;
    std::set<std::string> struck_nodes;
    int lost = 0;
    for (const Member& holder : holders) {
      nodes.insert(holder.node);
      if (has_any_of(generation, {&holder, 1}) || leavers.contains(holder.process)) continue;
      struck_nodes.insert(holder.node);
      ++lost;
    }
    return lost > settings_.copies &&
           std::ssize(struck_nodes) > std::min<long>(settings_.copies, std::ssize(nodes) - 1);
  }

  void count(const StateRecord& generation, std::size_t commits) {
    const auto has_resumed = [](const Member& member) {
      return !member.seen.empty() && member.seen.front().has_part_of_next;
    };
    const auto was_aborted = [](const Member& member) { return member.abort.has_value(); };
    if (commits > 0) ++report_.state_counts["restores"];
    if (commits > 1) report_.state_counts["commits"] += commits - 1;
    if (std::ranges::any_of(generation.members, has_resumed)) ++report_.state_counts["resumes"];
    if (std::ranges::any_of(generation.members, was_aborted)) ++report_.state_counts["aborts"];
  }

  void add(const StateRecord& generation, const Member& member, const std::string& text) {
    report_.add("P11", fmt::format("rank {} of {} {}", &member - generation.members.data(),
                                   generation.name, text));
  }

  const StateSettings& settings_;
  Report& report_;
  const StateRecord* first_ = nullptr;
  /// The last in which a restore or a commit was done for anyone, and that commit.
  const StateRecord* holders_ = nullptr;
  CommitSeen confirmed_;
};

}  // namespace

void check_commits(const std::vector<StateRecord>& generations, const StateSettings& settings,
                   Report& report) {
  CommitCheck check{settings, report};
  for (const StateRecord& generation : generations) check.take(generation);
}

}  // namespace chaos
