#include "membership/membership.hpp"

#include <algorithm>
#include <utility>

#include "membership/departures.hpp"
#include "membership/removals.hpp"

namespace relay {
namespace {

/// For an agent whose clock is behind the accusers' to hear from the accused after all.
constexpr Duration time_to_clear = 1s;
/// A report reaches everyone, so changes are gathered for this long.
constexpr Duration report_interval = 50ms;
/// Shorter than any agent waits for a ballot that is under way.
constexpr Duration repeat_interval = 400ms;
/// Two leaders have been overtaken by then.
constexpr std::uint32_t first_round_of_a_duel = 3;
/// What a round of a ballot may take for each agent.
constexpr Duration turn_per_agent = 300us;

}  // namespace

Membership::Membership(const Roster& roster, const Electorate& electorate, Mesh& mesh,
                       int most_to_broadcast)
    : roster_(roster),
      mesh_(mesh),
      electorate_(electorate),
      colleagues_(roster, electorate, mesh),
      self_(colleagues_.self()),
      known_(roster, electorate, self_),
      forwarder_(colleagues_, known_.reports),
      sender_(colleagues_, forwarder_, sent_),
      judging_(self_),
      regrouping_(self_) {
  if (electorate_.size() <= most_to_broadcast) sender_.turn_to_broadcast({});
}

void Membership::hear(int from, const PeerMessage::Body& message, Time now) {
  alone_.note_message_from(from);
  known_.heard_at[from] = now;
  inquiry_.hear(from, message);
  if (const auto* const report = std::get_if<Report>(&message)) {
    if (is_well_formed(*report) && !report->has_left) merge(from, *report, now);
  } else if (const auto* const submission = std::get_if<Submission>(&message)) {
    if (!is_well_formed(submission->report) || submission->report.has_left) return;
    merge(from, submission->report, now);
    forwarder_.take(from);
  } else if (const auto* const digest = std::get_if<Digest>(&message)) {
    hear_digest(from, *digest, now);
  } else if (const auto* const receipt = std::get_if<Receipt>(&message)) {
    if (receipt->missed.fits(electorate_.size())) sender_.hear(from, *receipt, now);
  } else if (const auto* const packet = std::get_if<FullPacket>(&message)) {
    path_test_.hear(from, *packet, now);
  } else if (const auto* const farewell = std::get_if<Farewell>(&message)) {
    const auto is_sound = [&](const auto& vote) {
      return !vote.value || is_well_formed(*vote.value);
    };
    if (!is_well_formed(farewell->report) || !is_sound(farewell->on_ruling) ||
        !is_sound(farewell->on_succession)) {
      return;
    }
    merge(from, farewell->report, now);
    if (farewell->decision && !decision()) hear_about(judging_, from, *farewell->decision, now);
    if (farewell->is_out) return;
    known_.left.insert(from);
    judging_.hear_last(from, farewell->on_ruling, now);
    regrouping_.hear_last(from, farewell->on_succession, now);
  }
  hear_about(judging_, from, message, now);
  const auto* const proposal = std::get_if<Proposal<Succession>>(&message);
  if (proposal != nullptr && proposal->value && is_secession(from, *proposal->value)) return;
  const auto* const vote = std::get_if<Vote<Succession>>(&message);
  const bool is_apart = !known_.staying.contains(from) || known_.timed_out.contains(from) ||
                        known_.reports[from].unreachable.contains(self_);
  if (vote != nullptr && vote->value && is_apart && is_secession(from, *vote->value)) return;
  hear_about(regrouping_, from, message, now);
}

void Membership::hear_digest(int from, const Digest& digest, Time now) {
  sender_.note_leader(from, now);
  for (const auto& [authors, report] : digest.entries) {
    if (!authors.fits(electorate_.size()) || !is_well_formed(report) || report.has_left) continue;
    std::vector<int> fresh = authors.ranks();
    std::erase_if(fresh, [&, version = report.version](int author) {
      return author == self_ || version <= known_.reports[author].version;
    });
    for (const int author : fresh) known_.heard_at[author] = now;
    known_.merge(fresh, report, mesh_.timeout(), now);
  }
}

bool Membership::is_secession(int from, const Succession& succession) const {
  if (!succession.minority.contains(from) || succession.minority.contains(self_)) return false;
  const AgentSet rest = known_.staying - succession.minority - known_.gone - known_.timed_out;
  return rest.contains(self_) && known_.is_quorum(rest);
}

template <typename Value>
void Membership::hear_about(Paxos<Value>& paxos, int from, const PeerMessage::Body& message,
                            Time now) {
  if (const auto* const proposal = std::get_if<Proposal<Value>>(&message)) {
    if (paxos.decision()) return send(from, *paxos.decision(), now);
    if (proposal->value && !is_well_formed(*proposal->value)) return;
    paxos.hear(*proposal, now);
    votes_.emplace_back(from, paxos.vote());
  } else if (const auto* const vote = std::get_if<Vote<Value>>(&message)) {
    if (!vote->value || is_well_formed(*vote->value)) paxos.hear(from, *vote, now);
  } else if (const auto* const decision = std::get_if<Value>(&message)) {
    if (!is_well_formed(*decision)) return;
    // The last leader may have died while it told the others, and they now wait for this one.
    if (paxos.proposal()) sender_.broadcast(*decision, now);
    paxos.learn(*decision);
  }
}

bool Membership::is_well_formed(const Report& report) const {
  const auto are_agents = [&](const auto&... sets) {
    return (sets.fits(electorate_.size()) && ...);
  };
  return report.exited.fits(roster_.size()) && report.left.fits(roster_.size()) &&
         report.withdrawn.fits(roster_.size()) && report.dismissed.fits(roster_.size()) &&
         report.expelled.fits(roster_.size()) && report.starved.fits(roster_.size()) &&
         report.refusing.fits(roster_.size()) && report.erring.fits(roster_.size()) &&
         report.untried.fits(roster_.size()) && (!report.told || is_well_formed(*report.told)) &&
         (!report.voted || is_well_formed(*report.voted)) &&
         are_agents(report.gone, report.dead, report.given_up, report.unreachable, report.vouched,
                    report.silent_later, report.partners, report.detoured, report.cut_off) &&
         std::ranges::all_of(report.requests, are_agents, &RemovalRequest::agents);
}

bool Membership::is_well_formed(const Ruling& ruling) const {
  return ruling.verdict.lost.fits(roster_.size()) && ruling.verdict.left.fits(roster_.size()) &&
         ruling.named.fits(electorate_.size()) && ruling.named.includes(ruling.removed) &&
         ruling.sent_away.fits(electorate_.size());
}

void Membership::repeat_to(int agent, Time now) {
  const auto repeat = [&](const auto& paxos) {
    if (paxos.decision()) return send(agent, *paxos.decision(), now);
    if (paxos.proposal()) send(agent, *paxos.proposal(), now);
    if (paxos.vote().promised.round > 0) send(agent, paxos.vote(), now);
  };
  sender_.repeat_to(agent, now);
  forwarder_.repeat_to(agent, now);
  inquiry_.repeat_to(agent, now);
  repeat(judging_);
  repeat(regrouping_);
  path_test_.repeat_to(agent, now);
}

std::optional<Cause> Membership::look_for_trouble(Time now) {
  const int proposer = judging_.vote().promised.proposer;
  const bool was_dead = known_.own.dead.contains(proposer);
  std::optional<Cause> cause = complaints_.look_for_trouble(now);
  // It may have died while it told the others.
  if (decision() && !was_dead && known_.own.dead.contains(proposer)) {
    sender_.broadcast(*decision(), now);
  }
  // One that has missed the decision would take itself for a minority, and start no ballot.
  if (is_quorum_only_by_the_decision() && !std::exchange(has_spread_decision_, true))
    sender_.broadcast(*decision(), now);
  if (cause || known_.own.cause) return cause;
  return decision() ? decision()->verdict.cause : known_.alarm;
}

bool Membership::is_quorum_only_by_the_decision() const {
  if (!decision() || decision()->named.empty() || decision()->named.contains(self_)) return false;
  return !electorate_.is_quorum(electorate_.everyone() - known_.written_off() - decision()->named,
                                known_.left - decision()->named);
}

void Membership::step(const Wishes& wishes, Time now) {
  deadline_ = {};
  const bool was_test_open = path_test_.is_open();
  path_test_.step(complaints_.deferred(), now);
  // A drain may be waiting for that.
  if (was_test_open && !path_test_.is_open()) deadline_.step_by(now);
  if (known_.own.cause) {
    known_.alarmed_at = std::min(known_.alarmed_at, now);
    update_doubts(now);
    if (!known_.told && !known_.is_quorum(electorate_.everyone() - known_.written_off()))
      known_.own.voted = judging_.vote().value;
  }
  // A proposer must have all that this agent knows by the time that it has its vote.
  if (!votes_.empty()) published_at_ = {};
  publish(now);
  for (auto& [proposer, vote] : std::exchange(votes_, {})) {
    AgentSet to;
    to.insert(proposer);
    sender_.share_with(to, now);
    send(proposer, std::move(vote), now);
  }
  if (known_.own.cause) seek_ruling(now);
  inquiry_.answer(decision(), now);
  if (known_.own.cause && known_.told) {
    if (!complaints_.deferred().empty()) update_doubts(now);
    seek_succession(wishes, now);
    publish(now);
  }
  sender_.step(now);
  if (const auto receipt = forwarder_.step(now)) {
    sender_.hear(self_, *receipt, now);
    deadline_.step_by(now);
  }
}

void Membership::update_doubts(Time now) {
  const Time asked_at =
      std::max({alone_.pinged_at(), judging_.proposed_at(), regrouping_.proposed_at()});
  judge_requests(now);
  complaints_.update_doubts(decision(), asked_at, now);
  const bool is_any_request_open = !(known_.requesting - known_.written_off()).empty();
  // The news of a loss does not wait for a test that only a hand-over needs.
  known_.own.has_doubts |= path_test_.awaits_own_result() && (is_any_request_open || decision());
  if (!(known_.own.has_doubts || is_any_request_open) ||
      !deadline_.has_come(std::max(reminded_at_, published_at_) + reminder_interval(), now))
    return;
  reminded_at_ = now;
  if (is_any_request_open) deadline_.step_by(now + reminder_interval());
  if (sender_.is_broadcasting()) return sender_.broadcast(Pong{}, now);
  // A leader passes on only reports, and this makes the same one new.
  known_.own.version = known_.reports[self_].version + 1;
}

AgentSet Membership::unheard(Time now) {
  AgentSet agents = electorate_.everyone() - known_.reported;
  const Duration limit = patience();
  for (const int agent : known_.reported.ranks()) {
    if (deadline_.has_come(known_.heard_at[agent] + limit, now)) agents.insert(agent);
  }
  agents.erase(self_);
  return agents;
}

void Membership::judge_requests(Time now) {
  // The ruling may have to be one that some have told already.
  const bool may_grant = !known_.requesting.empty() && (decision() || known_.ruled_alone.empty());
  AgentSet granted = may_grant ? grant_removals(known_, name_the_lost(), unheard(now)) : AgentSet{};
  // Doubts about one that is to stay after all take a moment to be reported.
  if (!granted.includes(known_.to_remove) && !decision()) known_.evidence_at = now;
  known_.to_remove = std::move(granted);
}

AgentSet Membership::name_the_lost() const {
  return name_agents(known_.reports, electorate_, self_,
                     decision() ? decision()->named : AgentSet{}, known_.left);
}

void Membership::publish(Time now) {
  if (known_.own != sent_ && deadline_.has_come(published_at_ + report_interval, now)) {
    published_at_ = now;
    known_.own.version = sent_.version + 1;
    merge(self_, known_.own, now);
    sent_ = known_.own;
    sender_.publish(now);
    // The report is evidence too, which may call for another.
    deadline_.step_by(now + report_interval);
  }
  if (!sender_.is_broadcasting() && needs_broadcast()) sender_.turn_to_broadcast(now);
}

bool Membership::needs_broadcast() const {
  return known_.accused.contains(self_) || !known_.is_quorum(electorate_.everyone() - known_.gone -
                                                             known_.given_up - known_.timed_out);
}

bool Membership::has_settled(Time now) {
  const Time still_at = std::max(known_.evidence_at, known_.alarmed_at) + settling_time;
  if (!deadline_.has_come(std::max(still_at, complaints_.mended_at() + time_to_report), now))
    return false;
  // It judges by what it has sent, as the others do.
  const Report& sent = known_.reports[self_];
  if (!sent.cause || known_.own.has_doubts || known_.own.unreachable != sent.unreachable ||
      known_.own.vouched != sent.vouched)
    return false;
  if (!known_.assessment) {
    known_.assessment = assess(known_.reports, electorate_, name_the_lost());
    known_.staying = electorate_.everyone() - known_.assessment->ruling.named;
    // An accuser's word may count for nothing, once it is named itself.
    known_.vouched.merge(known_.accused - known_.assessment->ruling.named);
  }
  // A farewell that is on its way may yet make a quorum.
  if (!known_.is_quorum(known_.staying) &&
      electorate_.is_quorum(known_.staying,
                            known_.left | (known_.gone - known_.own.gone - known_.timed_out)))
    return false;
  // Without a quorum each goes home as soon as it has ruled, and only its farewell says that it is
  // no loss. Another's word that it has gone may come first.
  const auto is_farewell_due = [&](int agent) {
    return agent != self_ && !known_.reports[agent].has_left;
  };
  if (!known_.is_quorum(known_.staying) &&
      std::ranges::any_of((known_.gone - known_.dead - known_.own.gone - known_.timed_out).ranks(),
                          is_farewell_due))
    return false;
  // The list must be whole, so every agent that stays has to answer or time out. One with doubts
  // will know within the timeout, unless it has been paused, and may yet clear itself or another.
  // But its pauses stop its clock, which must not keep the others from naming whom they accuse.
  const Time cleared_by =
      known_.accused.empty() ? never : known_.accused_at + time_to_clear + 2 * latency();
  const Duration limit = patience();
  const AgentSet awaited = electorate_.everyone() - known_.timed_out - known_.gone -
                           complaints_.deferred() - (decision() ? decision()->removed : AgentSet{});
  return std::ranges::all_of(awaited.ranks(), [&](int agent) {
    return (status_of(agent).answered_at >= known_.alarmed_at ||
            sender_.has_answered_a_leader(agent) || !known_.staying.contains(agent)) &&
           (!known_.reports[agent].has_doubts ||
            (known_.reports[agent].doubts_only_the_accused && !known_.accused.contains(agent) &&
             deadline_.has_come(cleared_by, now)) ||
            deadline_.has_come(known_.heard_at[agent] + limit, now));
  });
}

Assessment Membership::draw_ruling() const {
  Assessment drawn = *known_.assessment;
  if (!known_.to_remove.empty()) {
    const Cause cause = std::min(drawn.ruling.verdict.cause, cause_of_removals(known_));
    drawn = assess(known_.reports, electorate_, drawn.ruling.named | known_.to_remove);
    drawn.ruling.verdict.cause = cause;
    drawn.ruling.removed = known_.to_remove;
  }
  // Those that have not reported may have told `done`, but not `failed`, which takes a decision.
  if (known_.staying.contains(self_) && known_.is_quorum(known_.reported - drawn.ruling.named) &&
      !known_.reported.includes(known_.staying - known_.timed_out - known_.to_remove))
    raise_to(drawn.ruling.done, complete_epochs(known_.reports, drawn.possible));
  judge_misuse(known_, drawn.ruling);
  judge_shortages(known_.reports, roster_, drawn.ruling.verdict);
  Verdict& verdict = drawn.ruling.verdict;
  judge_drains(known_.reports, roster_, verdict);
  if (verdict.lost.empty() && verdict.cause.reason == Reason::broken_link) {
    verdict.lost = grant_refusing_ranks(known_);
    if (!verdict.lost.empty()) verdict.cause = {Reason::lost, "refused every call for the timeout"};
  }
  return drawn;
}

void Membership::seek_ruling(Time now) {
  std::optional<Ruling> ruling;
  bool is_unexplained = false;
  if (!judging_.decision() && has_settled(now)) {
    auto [own, possible] = draw_ruling();
    const Verdict& verdict = own.verdict;
    // A paused agent may be the only one to know that an epoch was done, or what the trouble is.
    is_unexplained = verdict.lost.empty() && (verdict.cause.reason == Reason::broken_link ||
                                              verdict.cause.reason == Reason::lost);
    const bool needs_all = is_unexplained || exceeds(possible, own.done);
    if (known_.reported.includes(known_.staying - known_.timed_out - known_.to_remove -
                                 (needs_all ? AgentSet{} : complaints_.deferred())) ||
        (!needs_all && deadline_.has_come(known_.reported_at + time_to_report, now))) {
      ruling = known_.precedent().value_or(std::move(own));
    }
  }
  ruling_ready_at_ = ruling ? std::min(ruling_ready_at_, now) : never;
  // If a cut heals just now, its smaller side must not get the larger to vote itself out.
  const bool has_quorum = known_.is_quorum(known_.staying);
  pursue(judging_, has_quorum ? ruling : std::nullopt, ruling_ready_at_,
         is_unexplained ? Voters::all : Voters::quorum, now);

  if (judging_.decision()) return take_ruling(*judging_.decision(), now);
  if (known_.told || !ruling) return;
  if (has_quorum && known_.staying.contains(self_)) return tell_ahead_of_the_paused(*ruling, now);
  // A ballot that has begun may name the other end of the dead link, and both would then be out.
  if (has_quorum && judging_.vote().promised.round > 0 && !judging_.vote().value) return;
  const bool may_tell = has_quorum ? !is_unexplained && alone_.are_most_paused(now)
                                   : alone_.may_rule_alone(ruling_ready_at_, now);
  if (!may_tell) return;
  if (!has_quorum) {
    ruling = alone_.ruling_of_the_other_side(ruling_ready_at_).value_or(*ruling);
    ruling = alone_.vote_of_this_side().value_or(*ruling);
  }
  // What it has voted for may have been decided, and others told so.
  known_.told = judging_.vote().value.value_or(*ruling);
  known_.own.told = known_.told;
  known_.lost.merge(known_.told->verdict.lost);
  // That can't be taken back, so the dead link must not cost its other end as well.
  if (has_quorum && known_.told->named.contains(self_)) known_.own.given_up.insert(self_);
}

void Membership::tell_ahead_of_the_paused(const Ruling& ruling, Time now) {
  // A ballot that has begun may have its value already. And only a decision may cost a host.
  if (judging_.vote().promised.round > 0 || known_.is_quorum(known_.reported) ||
      !ruling.named.empty() || ruling.verdict.lost.empty())
    return;
  if (!known_.own.told) {
    if (!alone_.may_announce(ruling_ready_at_, now)) return;
    known_.own.told = ruling;
    if (!sender_.is_broadcasting()) sender_.turn_to_broadcast(now);
    return publish(now);
  }
  if (!alone_.is_announcement_with_all()) return;
  known_.told = known_.own.told;
  known_.lost.merge(known_.told->verdict.lost);
}

void Membership::take_ruling(const Ruling& ruling, Time now) {
  if (std::exchange(has_taken_decision_, true)) return;
  known_.assessment.reset();
  known_.lost.merge(ruling.verdict.lost);
  known_.given_up.merge(ruling.removed);
  // A request that is now refused must not be in any report that the succession is drawn from.
  known_.own.requests.clear();
  // Their links to the proposer may be the dead ones.
  colleagues_.send(ruling.named, ruling, now);
  if (!known_.told) known_.told = ruling;
  if (ruling.named.contains(self_)) return;
  known_.left.merge(ruling.named);
  // Its processes can't go on with others that were told something else.
  if (!are_alike(*known_.told, ruling)) known_.own.given_up.insert(self_);
}

bool Membership::has_accepted_the_chosen_succession() const {
  const Vote<Succession>& vote = regrouping_.vote();
  if (!decision() || !vote.value || !vote.value->minority.empty()) return false;
  AgentSet voters;
  voters.insert(self_);
  voters.insert(vote.accepted.proposer);
  return electorate_.is_quorum(voters, decision()->named);
}

void Membership::seek_succession(const Wishes& wishes, Time now) {
  std::optional<Succession> succession;
  minority_.reset();
  if (!wishes.is_ready) known_.own.is_ready = false;
  known_.own.news.merge(wishes.news);
  // It does not wait for those of its own that another has given up, and the leader may not know.
  const RankSet present = electorate_.ranks_of(self_) - known_.own.exited;
  known_.own.expelled.merge(present - (present - known_.lost));
  if (has_settled(now)) {
    // A refusal can't be taken back, and the next generation may give this agent a quorum. Any
    // other on its side would be refusing at this very moment, and could not follow.
    if (known_.staying.count() == 1 && !known_.is_quorum(known_.staying) &&
        has_accepted_the_chosen_succession())
      return regrouping_.learn(*regrouping_.vote().value);
    const std::optional<Ruling>& accepted = judging_.vote().value;
    if (!known_.is_quorum(known_.staying) &&
        (decision() || !accepted || !inquiry_.awaits_answers(*accepted, now)))
      minority_ = electorate_.votes_of(known_.staying);
    const bool may_go_on = minority_ ? wishes.allow_minority : judging_.decision().has_value();
    if (minority_ && wishes.is_ready && may_go_on) {
      // Each may have given a ruling of its own, and only those whose rulings agree can go on.
      known_.own.given_up.merge(known_.told->named - known_.assessment->ruling.named);
      known_.own.told = known_.told;
    }
    if (wishes.is_ready && may_go_on)
      succession = draw_succession(known_, wishes, decision() ? *decision() : *known_.told,
                                   minority_.has_value());
  }
  // If no process stays, nobody is left to lead, and to tell those here that they are out.
  if (succession && succession->lost.count() == roster_.size() && !known_.staying.contains(self_))
    known_.own.given_up.insert(self_);
  if (succession && !known_.own.is_ready)
    known_.own.is_ready = has_waited_enough(known_, wishes, *succession, deadline_, now);
  known_.own.awaits_replacements = succession && !known_.own.is_ready;
  const auto is_ready = [&](int agent) {
    return agent == self_ ? known_.own.is_ready : known_.reports[agent].is_ready;
  };
  if (succession && (!wishes.replacements_due || !is_well_formed(*succession) ||
                     !std::ranges::all_of((known_.staying - known_.to_remove).ranks(), is_ready))) {
    succession.reset();
  }
  if (succession) limit_new_hosts(known_, *succession, wishes.awaits_any_replacement);
  succession_ready_at_ = succession ? std::min(succession_ready_at_, now) : never;
  pursue(regrouping_, succession, succession_ready_at_,
         minority_ && wishes.allow_minority && wishes.replacements_due ? Voters::quorum_or_all
                                                                       : Voters::quorum,
         now);
}

template <typename Value>
void Membership::pursue(Paxos<Value>& paxos, std::optional<Value> value, Time ready_at,
                        Voters needed, Time now) {
  // The end of a dead link that is to go can't have heard all that the other end has to say. It
  // leads only if nobody else does, since each may think that it is the one.
  if (value && !known_.staying.contains(self_) &&
      !(known_.reported.includes(known_.staying) &&
        deadline_.has_come(ready_at + mesh_.timeout(), now))) {
    value.reset();
  }
  // A ballot that can't succeed would only make the next one wait longer.
  if (value && (needed == Voters::quorum_or_all || known_.is_quorum(known_.reported))) {
    // Those that have reported take turns, the lowest first.
    const std::vector<int> order = (known_.reported - known_.assessment->ruling.named).ranks();
    const auto place = static_cast<int>(std::ranges::find(order, self_) - order.begin());
    if (deadline_.has_come(paxos.turn(ready_at, place, known_.staying, latency()), now)) {
      paxos.start(now);
      sender_.broadcast(*paxos.proposal(), now);
    }
  }
  // Only the succession is voted on after the ruling. None is proposed before, but by a minority,
  // so all its quorums lie among the same agents. tests/model/regroup.pml has the rule.
  const AgentSet named = decision() ? decision()->named : AgentSet{};
  const auto is_quorum = [&](const AgentSet& voters, const AgentSet& left) {
    return electorate_.is_quorum(voters, left | named) ||
           (needed == Voters::quorum_or_all && voters.includes(known_.staying));
  };
  if (!paxos.proposal()) return;
  // A report may be from before a cut, or be on its way, so all that stay must vote in the first
  // phase unless they are paused.
  const AgentSet absent =
      known_.staying - known_.timed_out - complaints_.deferred() - paxos.voters();
  const bool is_fresh =
      absent.empty() || (needed != Voters::all && !paxos.proposal()->value &&
                         colleagues_.are_paused(absent, paxos.proposed_at(), now));
  // It takes seconds to show that one is paused that has no room or no connection. Whoever took
  // over meanwhile would have to start on that afresh, so this agent shows that it is still at
  // work. In a small job another may well be quicker, until the lead has gone back and forth.
  const bool keeps_the_lead = electorate_.size() > most_hosts_of_a_small_job ||
                              paxos.proposal()->ballot.round >= first_round_of_a_duel;
  if (keeps_the_lead && value && !is_fresh && needed != Voters::all && !paxos.proposal()->value &&
      now < paxos.proposed_at() + mesh_.timing().keepalive + time_to_decide &&
      deadline_.has_come(std::max(repeated_at_, paxos.proposed_at()) + repeat_interval +
                             electorate_.size() * turn_per_agent,
                         now)) {
    repeated_at_ = now;
    colleagues_.send(paxos.voters(), *paxos.proposal(), now);
  }
  while (paxos.advance(is_fresh ? value : std::nullopt, is_quorum, now)) {
    if (paxos.decision()) return sender_.broadcast(*paxos.decision(), now);
    sender_.broadcast(*paxos.proposal(), now);
  }
}

Farewell Membership::farewell() const {
  Farewell farewell{known_.own, judging_.vote(), regrouping_.vote()};
  ++farewell.report.version;
  farewell.report.has_left = true;
  farewell.is_out = !known_.staying.contains(self_) || !known_.is_quorum(known_.staying) ||
                    (known_.told && known_.told->named.contains(self_));
  farewell.decision = judging_.decision();
  return farewell;
}

bool Membership::needs_own_vote(bool can_be_replaced) const {
  if (minority_) return false;
  // Even one that is to be named may be what the ruling lacks, if others are paused.
  if (!known_.staying.contains(self_)) return !judging_.decision();
  if (!can_be_replaced || !known_.awaits_replacements()) return true;
  // Every agent that has no process may be leaving at this very moment.
  AgentSet leaving = known_.left;
  for (const int agent : known_.staying.ranks()) {
    if (known_.lost.includes(electorate_.ranks_of(agent))) leaving.insert(agent);
  }
  return !electorate_.is_quorum(known_.staying, leaving);
}

bool Membership::is_excluded(Rank rank) const {
  return known_.lost.contains(rank) || known_.own.given_up.contains(self_);
}

}  // namespace relay
