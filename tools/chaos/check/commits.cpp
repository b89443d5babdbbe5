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
    if (is_same || is_next || (is_afresh && may_be_gone(generation))) return;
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
    const bool is_excused = is_gone ? may_be_gone(generation) && !settings_.may_start_afresh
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

  /// A hand-over or catch-up that is done makes the heirs the holders, and the count of losses
  /// starts again. One that is not done changes nothing, so no other newcomer's loss is an excuse.
  bool may_be_gone(const StateRecord& generation) const {
    if (settings_.has_directory) return false;
    if (holders_ == nullptr) return !knows_of_no_commit(generation);

    std::vector<Member> holders = holders_->members;
    std::set<std::uint64_t> leavers;
    for (const StateRecord& earlier : std::span{holders_, &generation}) {
      if (&earlier != holders_ &&
          std::ranges::any_of(earlier.members, &Member::has_seen_hand_over)) {
        if (has_lost_too_many(earlier, holders, leavers)) return true;
        holders = earlier.members;
        std::erase_if(holders, [](const Member& member) { return !member.is_heir; });
      }
      for (const Member& member : earlier.members) {
        if (member.has_left) leavers.insert(member.process);
      }
    }
    return has_lost_too_many(generation, holders, leavers);
  }

  /// Only a veteran can know that nothing was ever committed, or a newcomer that one has told.
  bool knows_of_no_commit(const StateRecord& generation) const {
    const StateRecord* informed = first_;
    for (const StateRecord& earlier : std::span{first_, &generation}) {
      if (std::ranges::any_of(earlier.members, &Member::has_seen_hand_over) &&
          has_any_of(earlier, informed->members)) {
        informed = &earlier;
      }
    }
    return has_any_of(generation, informed->members);
  }

  /// Whether more holders are lost than there were copies, on more nodes than those could cover.
  bool has_lost_too_many(const StateRecord& generation, std::span<const Member> holders,
                         const std::set<std::uint64_t>& leavers) const {
    if (!has_any_of(generation, holders)) return true;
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
