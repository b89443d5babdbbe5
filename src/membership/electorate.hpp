// The agents of one generation, numbered in the order of their lowest ranks, and the rule for a
// quorum. An agent has one vote for each node that it serves: more than one only if it emulates.
// Of two agents, one that is on probation comes second, so that it loses every tie.
// In an interim, one may have no rank, but only an applicant that is waiting for a seat.
#pragma once

#include <memory>
#include <optional>
#include <vector>

#include "membership/agent_list.hpp"

namespace relay {

class Electorate {
 public:
  explicit Electorate(const Roster& roster);

  int size() const { return static_cast<int>(agents_.size()); }
  const AgentSet& everyone() const { return everyone_; }
  AgentId id_of(int agent) const { return agents_[agent].id; }
  std::optional<int> number_of(AgentId id) const {
    const std::optional<int> place = list_->number_of(id);
    return place < size() ? place : std::nullopt;
  }
  /// These agents by their numbers, and then the roster's bridges. Any that the roster has no
  /// address for will time out.
  const std::shared_ptr<const AgentList>& list() const { return list_; }
  const RankSet& ranks_of(int agent) const { return agents_[agent].ranks; }
  RankSet ranks_of(const AgentSet& agents) const;
  int votes_of(const AgentSet& agents) const;

  /// More than half of the votes, or half with the lowest agent's. Those that have `left` in good
  /// order do not count, for or against.
  bool is_quorum(const AgentSet& voters, const AgentSet& left) const;

 private:
  struct Entry {
    AgentId id = 0;
    int votes = 0;
    RankSet ranks;
  };

  std::vector<Entry> agents_;
  AgentSet everyone_;
  std::shared_ptr<const AgentList> list_;
  /// As each has, unless it emulates.
  bool has_one_vote_each_ = true;
};

/// All that is fixed about a generation.
struct Seating {
  explicit Seating(Roster members) : roster(std::move(members)), electorate(roster) {}

  Roster roster;
  Electorate electorate;
};

}  // namespace relay
