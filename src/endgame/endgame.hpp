// Decides when an epoch is done. No I/O: messages go in, messages come out, time is an argument.
//
// Waves run down a tree and sum, on the way back, how many items were pushed and how many
// delivered. A process answers only while it is at rest, so waves do not spin while there is work
// to do. After a wave whose sums balance comes a closing wave. If that finds the same sums, then
// between the two every process was at rest with nothing on its way, and the root announces `done`.
//
// An answer to a closing wave is also the vote of roster/ledger.hpp. So a process is in doubt
// about the outcome only after everything has been delivered, for the length of one wave.
//
// An epoch without items is shorter. A process that has carried none votes *early*, as it answers
// the first wave. If all did, only the witnesses (route/tree.hpp) have yet to vote, and the closing
// wave goes to them alone. Until then each of them can vouch that nobody is done, so that a paused
// node does not hold back the news of a loss.
//
// A witness that has voted knows that the epoch is complete, so the agents can rule it done without
// a paused node. Under Ending::when_quiet, sums that balance once prove nothing. There the
// witnesses vote in a wave of their own, after the closing one.
//
// In a deep tree, an epoch that follows an empty one can save that wave too. The root *invites* the
// witnesses as soon as its own node is at rest, and they vote as they answer. The root votes last,
// so it can vouch. A witness declines if the invitation may be old, since the root's node could
// have been paused since. Only the choice of wave depends on that clock: `done` still needs every
// vote.
//
// Waves also compare the terms of the epoch. A process that is making a container which the others
// never make comes to no wave, so they give notice to their neighbours in the tree as they begin,
// and it looks for that as it waits.
#pragma once

#include <cstdint>
#include <optional>
#include <vector>

#include "os/clock.hpp"
#include "roster/ledger.hpp"
#include "route/tree.hpp"

namespace relay {

struct Tally {
  std::uint64_t pushed = 0;
  std::uint64_t delivered = 0;
  /// Modulo 2^64. See include/relay/updates/detail/update_sum.hpp.
  std::uint64_t update_sum = 0;

  Tally& operator+=(const Tally& other) {
    pushed += other.pushed;
    delivered += other.delivered;
    update_sum += other.update_sum;
    return *this;
  }
  bool operator==(const Tally&) const = default;
};

/// How often the updates layer has made or destroyed a container. It may wrap round.
using Revision = std::uint16_t;

/// What every process must have said alike when it began the epoch.
struct EpochTerms {
  std::uint32_t item_bytes = 0;
  Ending ending = Ending::when_closed;
  Revision revision = 0;

  bool operator==(const EpochTerms&) const = default;
};

struct WaveMessage {
  enum class Kind : std::uint8_t {
    count,
    count_and_vote,
    done,
    answer,
    notice,
    /// An answer to the first wave: no process below has carried an item, and all but the
    /// witnesses have voted.
    empty_answer,
    /// The last wave of an empty epoch, or of one that ends when quiet.
    witnesses_vote,
    /// From the root: its node is at rest, and has carried no item.
    invitation,
    /// In place of that, once the root knows that the epoch has items.
    no_invitation,
    /// An empty_answer with the witness's own vote.
    acceptance,
  };

  Epoch epoch = 0;
  Tally tally;
  std::uint32_t item_bytes = 0;
  Ending ending = Ending::when_closed;
  Kind kind = Kind::count;
  Revision revision = 0;
};

class Endgame {
 public:
  /// To send now. The tree never holds more than three messages on one edge.
  struct Output {
    std::optional<WaveMessage> to_parent;
    std::optional<WaveMessage> to_children;
    std::optional<WaveMessage> to_witnesses;
  };

  Endgame(Ledger& ledger, ConveyorId conveyor, const TreePosition& tree);

  /// The first wave needs no message: every process joins it by coming to rest.
  void begin(Epoch epoch, EpochTerms terms);

  /// Between epochs: the next will have this revision or a later one. Only the first call before an
  /// epoch sends anything, which keeps the tree's edges from filling.
  Output give_notice(Revision revision);
  /// Between epochs, with a message that has come early: whether its sender has begun the next. It
  /// raises the alarm if `revision`, which this process has reached, is past the sender's.
  bool overhear(const WaveMessage& message, Revision revision);

  Output hear_parent(const WaveMessage& message);
  void hear_child(const WaveMessage& message);

  /// This process has pushed or passed on an item in this epoch. Say so before the next answer().
  void note_items() {
    may_be_empty_ = false;
    if (has_voted_early_) withdraw_vote();
  }

  /// Whether the wave now waits for this process alone.
  bool wants_tally(Time now) const;
  /// When wants_tally(), and this process is at rest: it has nothing to push or pass on.
  Output answer(Tally own, Time now);
  /// The ledger has learnt elsewhere that the epoch is done.
  Output accept_done();

  bool is_done() const { return is_done_; }
  /// While true, every item has been delivered as far as this process knows.
  bool has_voted() const { return has_voted_; }
  /// While true, others may have heard `done` and let go of their links.
  bool may_be_done_elsewhere() const {
    return is_done_ || has_voted_ || (has_voted_early_ && may_be_empty_);
  }
  /// When wants_tally() may change with no message.
  Time deadline(Time now) const { return now < resume_at_ ? resume_at_ : never; }

 private:
  void hear_notice(const WaveMessage& notice);
  /// The control thread takes a vote to mean that no link but the parent's is needed any more.
  void withdraw_vote();
  Output invite();
  /// Whether this process answers a closing wave without voting.
  bool awaits_proof() const;
  bool would_accept(Time now) const;
  Output start_wave(WaveMessage::Kind kind);
  Output judge_wave(Time now);
  /// For a wave that has gone to everyone. After false the job fails.
  bool check_sums();
  Output finish();
  WaveMessage message_of(WaveMessage::Kind kind) const;

  Ledger& ledger_;
  ConveyorId conveyor_;
  bool is_root_;
  bool is_witness_;
  bool is_tree_deep_;
  std::size_t child_count_;
  std::size_t witness_children_;

  Epoch epoch_ = 0;
  EpochTerms terms_;
  bool is_done_ = false;
  bool has_voted_ = false;
  bool has_voted_early_ = false;
  bool has_given_notice_ = false;
  /// Nothing has shown that the epoch has items.
  bool may_be_empty_ = false;
  /// No wave but the first has gone to everyone. Once the epoch is done, all agree on this.
  bool has_had_one_wave_ = false;

  /// Of a witness, in the first wave. The root has a pending one to send, and the others await it.
  enum class Invitation : std::uint8_t { none, pending, received };
  Invitation invitation_ = Invitation::none;
  /// The next epoch's invitation can't be older than this.
  Time answered_at_{};

  /// The wave that this process has yet to answer, if any, and the sums so far.
  std::optional<WaveMessage::Kind> wave_;
  std::size_t children_awaited_ = 0;
  Tally sums_;

  // At the root.
  std::size_t acceptances_ = 0;
  std::optional<Tally> previous_sums_;
  Duration pause_{};
  Time resume_at_{};
};

}  // namespace relay
