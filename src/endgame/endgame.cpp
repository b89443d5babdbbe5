#include "endgame/endgame.hpp"

#include <algorithm>
#include <string>
#include <type_traits>
#include <utility>

#include "os/broken_invariant.hpp"
#include "os/text.hpp"

namespace relay {
namespace {

using Kind = WaveMessage::Kind;

// Items that sit in the network keep no process busy, so nothing would slow the waves down.
constexpr Duration shortest_pause = 50us;
constexpr Duration longest_pause = 20ms;
/// Beside an epoch that takes longer, a round trip hardly counts. See journal/253-invitations.md.
constexpr Duration invitation_lasts = 100ms;

constexpr const char* revisions_differ =
    "the processes have different numbers of containers, or different kinds. Make and destroy the "
    "same ones, between the same phases, in every process";

bool is_past(Revision one, Revision other) {
  return static_cast<std::make_signed_t<Revision>>(one - other) > 0;
}

std::string describe(const EpochTerms& terms) {
  return concat(terms.item_bytes, "-byte items and Ending::",
                terms.ending == Ending::when_quiet ? "when_quiet" : "when_closed");
}

}  // namespace

Endgame::Endgame(Ledger& ledger, ConveyorId conveyor, const TreePosition& tree)
    : ledger_(ledger),
      conveyor_(conveyor),
      is_root_(!tree.parent),
      is_witness_(tree.is_witness),
      is_tree_deep_(tree.is_tree_deep),
      child_count_(tree.children.size()),
      witness_children_(tree.witness_children) {}

void Endgame::begin(Epoch epoch, EpochTerms terms) {
  epoch_ = epoch;
  terms_ = terms;
  is_done_ = false;
  has_voted_ = has_voted_early_ = false;
  has_given_notice_ = false;
  previous_sums_.reset();
  pause_ = {};
  resume_at_ = {};
  const bool follows_an_empty_epoch = has_had_one_wave_;
  start_wave(Kind::count);
  may_be_empty_ = has_had_one_wave_ = true;
  acceptances_ = 0;
  if (follows_an_empty_epoch && is_witness_ && is_tree_deep_) invitation_ = Invitation::pending;
  ledger_.await(conveyor_, epoch);
}

Endgame::Output Endgame::give_notice(Revision revision) {
  if (std::exchange(has_given_notice_, true)) return {};
  const WaveMessage notice{.epoch = epoch_ + 1, .kind = Kind::notice, .revision = revision};
  if (is_root_) return {.to_children = notice};
  return {.to_parent = notice, .to_children = notice};
}

bool Endgame::overhear(const WaveMessage& message, Revision revision) {
  if (message.epoch != epoch_ + 1) return false;
  if (is_past(revision, message.revision)) ledger_.raise_alarm({Reason::misuse, revisions_differ});
  return true;
}

Endgame::Output Endgame::hear_parent(const WaveMessage& message) {
  // Another epoch's message comes only once a process has left, when no later epoch can succeed.
  if (message.epoch != epoch_ || is_done_) return {};
  if (message.kind == Kind::notice) {
    hear_notice(message);
    return {};
  }
  if (message.kind == Kind::invitation || message.kind == Kind::no_invitation) {
    invitation_ = message.kind == Kind::invitation ? Invitation::received : Invitation::none;
    return {};
  }
  return message.kind == Kind::done ? finish() : start_wave(message.kind);
}

void Endgame::hear_child(const WaveMessage& message) {
  if (message.epoch != epoch_) return;
  if (message.kind == Kind::notice) return hear_notice(message);
  if (message.revision != terms_.revision) {
    return ledger_.raise_alarm({Reason::misuse, revisions_differ});
  }
  if (const EpochTerms theirs{message.item_bytes, message.ending, message.revision};
      theirs != terms_) {
    ledger_.raise_alarm(
        {Reason::misuse, concat("one process began an epoch with ", describe(terms_),
                                ", and another with ", describe(theirs))});
    return;
  }
  --children_awaited_;
  if (message.kind == Kind::acceptance) {
    ++acceptances_;
  } else if (message.kind != Kind::empty_answer) {
    may_be_empty_ = false;
  }
  sums_ += message.tally;
}

bool Endgame::wants_tally(Time now) const {
  if (!wave_) return false;
  if (invitation_ == Invitation::pending) {
    // Until then a witness answers only with news of items.
    if (is_root_) return !may_be_empty_ || children_awaited_ == witness_children_;
    if (may_be_empty_) return false;
  }
  return children_awaited_ == 0 && now >= resume_at_;
}

Endgame::Output Endgame::answer(Tally own, Time now) {
  if (is_root_ && invitation_ == Invitation::pending) return invite();
  const bool accepts = would_accept(now);
  answered_at_ = now;
  if (wave_ == Kind::witnesses_vote || (wave_ == Kind::count_and_vote && !awaits_proof())) {
    const bool is_complete = wave_ == Kind::witnesses_vote || terms_.ending == Ending::when_closed;
    has_voted_ = ledger_.vote(conveyor_, epoch_, is_complete);
    if (!has_voted_) return {};
  } else if (may_be_empty_ && (!is_witness_ || accepts)) {
    has_voted_early_ = ledger_.vote(conveyor_, epoch_);
    if (!has_voted_early_) return {};
  }
  sums_ += own;
  if (is_root_) return judge_wave(now);
  wave_.reset();
  if (!may_be_empty_) return {.to_parent = message_of(Kind::answer)};
  return {.to_parent = message_of(accepts ? Kind::acceptance : Kind::empty_answer)};
}

Endgame::Output Endgame::invite() {
  invitation_ = Invitation::none;
  return {.to_witnesses = message_of(may_be_empty_ ? Kind::invitation : Kind::no_invitation)};
}

bool Endgame::awaits_proof() const {
  return terms_.ending == Ending::when_quiet && (is_root_ ? witness_children_ > 0 : is_witness_);
}

bool Endgame::would_accept(Time now) const {
  if (is_root_) return acceptances_ > 0 && acceptances_ == witness_children_;
  return invitation_ == Invitation::received && now < answered_at_ + invitation_lasts;
}

Endgame::Output Endgame::accept_done() {
  is_done_ = true;
  wave_.reset();
  return {.to_children = message_of(Kind::done)};
}

void Endgame::hear_notice(const WaveMessage& notice) {
  if (is_past(notice.revision, terms_.revision))
    ledger_.raise_alarm({Reason::misuse, revisions_differ});
}

void Endgame::withdraw_vote() {
  if (has_voted_ || has_voted_early_) ledger_.withdraw_vote(conveyor_);
  has_voted_ = has_voted_early_ = false;
}

Endgame::Output Endgame::start_wave(Kind kind) {
  withdraw_vote();
  may_be_empty_ = false;
  wave_ = kind;
  sums_ = {};
  invitation_ = Invitation::none;
  if (kind == Kind::witnesses_vote) {
    children_awaited_ = witness_children_;
    return {.to_witnesses = message_of(kind)};
  }
  has_had_one_wave_ = false;
  children_awaited_ = child_count_;
  return {.to_children = message_of(kind)};
}

/// One wave may see an item delivered and miss its push, if a delivery has caused that. Two equal
/// waves can't. Only conveyors that close for good have sums of updates, so one wave does for
/// those.
bool Endgame::check_sums() {
  std::string breach;
  if (sums_.delivered > sums_.pushed && sums_ == previous_sums_) {
    breach = broken_invariant("no more items are delivered than were pushed", "there are ",
                              sums_.delivered - sums_.pushed, " too many");
  } else if (sums_.delivered == sums_.pushed && sums_.update_sum != 0) {
    breach =
        broken_invariant("updates made equal updates applied", "their number or their keys differ");
  } else {
    return true;
  }
  ledger_.raise_alarm({Reason::aborted, concat("conveyor ", conveyor_, ' ', breach)});
  wave_.reset();
  return false;
}

Endgame::Output Endgame::judge_wave(Time now) {
  if (wave_ != Kind::witnesses_vote && !check_sums()) return {};
  // Only a delivery can reopen a process. So if none had pushed when it answered, none ever will.
  if (may_be_empty_) {
    return acceptances_ < witness_children_ ? start_wave(Kind::witnesses_vote) : finish();
  }
  const bool is_unchanged = sums_ == previous_sums_;
  if (wave_ == Kind::witnesses_vote) return finish();
  if (wave_ == Kind::count_and_vote && is_unchanged)
    return awaits_proof() ? start_wave(Kind::witnesses_vote) : finish();
  pause_ = is_unchanged ? std::clamp(2 * pause_, shortest_pause, longest_pause) : Duration{};
  resume_at_ = now + pause_;
  previous_sums_ = sums_;
  return start_wave(sums_.pushed == sums_.delivered ? Kind::count_and_vote : Kind::count);
}

Endgame::Output Endgame::finish() {
  wave_.reset();
  return ledger_.finish(conveyor_, epoch_) ? accept_done() : Output{};
}

WaveMessage Endgame::message_of(Kind kind) const {
  return {.epoch = epoch_,
          .tally = sums_,
          .item_bytes = terms_.item_bytes,
          .ending = terms_.ending,
          .kind = kind,
          .revision = terms_.revision};
}

}  // namespace relay
