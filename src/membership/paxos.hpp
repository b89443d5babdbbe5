// Single-decree Paxos among a generation's agents, each of which is acceptor, proposer and learner.
// No I/O and no disk: an agent that restarts is a newcomer, and has no vote.
//
// There is one addition. An agent that leaves in good order hands over its acceptor's last state,
// and from then on counts neither for a quorum nor against one. That is safe because the state
// stands in for it: a later ballot sees what it had accepted, and an earlier one what it had
// promised. Two quorums that neither of those separates lie among the same agents, and so overlap.
#pragma once

#include <algorithm>
#include <bit>
#include <compare>
#include <functional>
#include <optional>
#include <tuple>
#include <utility>
#include <vector>

#include "os/clock.hpp"
#include "roster/rank_set.hpp"

namespace relay {

struct Ballot {
  /// From 1. No ballot has round 0.
  std::uint32_t round = 0;
  int proposer = 0;

  /// In one round the lowest agent wins.
  auto operator<=>(const Ballot& other) const {
    return std::tie(round, other.proposer) <=> std::tie(other.round, proposer);
  }
  bool operator==(const Ballot&) const = default;
  static auto fields(auto& self) { return std::tie(self.round, self.proposer); }
};

/// "Prepare" without a value, and "accept" with one.
template <typename Value>
struct Proposal {
  Ballot ballot;
  std::optional<Value> value;

  static auto fields(auto& self) { return std::tie(self.ballot, self.value); }
};

/// An acceptor's whole state, which is its answer to any proposal.
template <typename Value>
struct Vote {
  Ballot promised;
  Ballot accepted;
  std::optional<Value> value;

  static auto fields(auto& self) { return std::tie(self.promised, self.accepted, self.value); }
};

template <typename Value>
class Paxos {
 public:
  /// Whether these voters will do, when those have left.
  using IsQuorum = std::function<bool(const AgentSet& voters, const AgentSet& left)>;

  explicit Paxos(int self) : self_(self) {}

  const Vote<Value>& vote() const { return vote_; }
  /// What this agent is asking of the others, if it leads a ballot.
  const std::optional<Proposal<Value>>& proposal() const { return proposal_; }
  const std::optional<Value>& decision() const { return decision_; }

  /// Those that have agreed to the proposal, and when it was made.
  const AgentSet& voters() const { return voters_; }
  Time proposed_at() const { return proposal_ ? last_ballot_at_ : Time{}; }

  /// Answer with vote().
  void hear(const Proposal<Value>& proposal, Time now) {
    if (proposal.ballot < vote_.promised) return;
    note_ballot(proposal.ballot, now);
    vote_.promised = proposal.ballot;
    if (proposal.value) vote_ = {proposal.ballot, proposal.ballot, proposal.value};
  }

  void hear(int from, const Vote<Value>& vote, Time now) {
    if (vote.promised > highest_) note_ballot(vote.promised, now);
    if (vote.value && vote.accepted > latest_.accepted) latest_ = vote;
    if (!proposal_) return;
    if ((proposal_->value ? vote.accepted : vote.promised) == proposal_->ballot)
      voters_.insert(from);
  }

  void hear_last(int from, const Vote<Value>& vote, Time now) {
    left_.insert(from);
    hear(from, vote, now);
  }

  void learn(const Value& value) {
    if (!decision_) decision_ = value;
    proposal_.reset();
  }

  /// When this agent should start a ballot, if it has had a value since `ready_at` and so many
  /// others come before it. They all wait longer after each round, so that one gets through.
  /// `latency` is what a slow network adds to a round trip.
  Time turn(Time ready_at, int place, const AgentSet& staying, Duration latency = {}) const {
    if (proposal_ || decision_) return never;
    const bool has_leader = highest_.round > 0 && staying.contains(highest_.proposer);
    // Each end of a dead link takes the other for the one that goes, and can't hear its decision.
    const int steps =
        std::bit_width(static_cast<unsigned>(place)) + (has_leader || is_in_a_duel_ ? 5 : 0);
    const int doublings = has_leader ? static_cast<int>(std::min(highest_.round, 3U)) - 1 : 0;
    return std::max(ready_at, last_ballot_at_) + steps * (100ms * (1 << doublings) + latency);
  }

  void start(Time now) { propose({{highest_.round + 1, self_}}, now); }

  /// Returns whether proposal() or decision() has changed, and must be sent to all.
  bool advance(const std::optional<Value>& own_value, const IsQuorum& is_quorum, Time now) {
    if (!proposal_ || !is_quorum(voters_, left_)) return false;
    if (proposal_->value) {
      learn(Value{*proposal_->value});
    } else {
      if (!latest_.value && !own_value) return false;
      propose({proposal_->ballot, latest_.value ? latest_.value : own_value}, now);
    }
    return true;
  }

 private:
  void note_ballot(Ballot ballot, Time now) {
    highest_ = std::max(highest_, ballot);
    last_ballot_at_ = now;
    if (highest_.proposer != outbid_by_) is_in_a_duel_ = false;
    if (!proposal_ || proposal_->ballot >= highest_) return;
    proposal_.reset();
    is_in_a_duel_ = std::exchange(outbid_by_, highest_.proposer) == highest_.proposer;
  }

  void propose(Proposal<Value> proposal, Time now) {
    voters_ = {};
    proposal_ = proposal;
    hear(proposal, now);
    hear(self_, vote_, now);
  }

  int self_;
  Vote<Value> vote_;
  std::optional<Value> decision_;

  Ballot highest_;
  Time last_ballot_at_{};
  /// Who overrode this agent's last ballot, and whether it did so to the one before too.
  int outbid_by_ = -1;
  bool is_in_a_duel_ = false;
  /// Of all the votes that were heard, the one with the latest value.
  Vote<Value> latest_;
  AgentSet left_;
  /// Always of the highest ballot, and those that have agreed to it.
  std::optional<Proposal<Value>> proposal_;
  AgentSet voters_;
};

}  // namespace relay
