#include "membership/membership.hpp"

#include <algorithm>
#include <utility>

#include "membership/departures.hpp"
#include "os/text.hpp"

namespace relay {
namespace {

/// After this, agents that answer but have not reported are taken to be paused.
constexpr Duration time_to_report = 600ms;
/// For the lowest agent of a side without a quorum to give its ruling, and report it.
constexpr Duration time_to_set_a_precedent = 150ms;
/// For an agent whose clock is behind the accusers' to hear from the accused after all.
constexpr Duration time_to_clear = 1s;
/// For a write to get through to one that has complained of this agent, if their link has mended.
constexpr Duration time_to_confirm = 1500ms;
/// How long to wait for a decision, if those that have reported are a quorum.
constexpr Duration time_to_decide = 1500ms;
/// The same for an agent without a quorum, whose news is due 2 s after the timeout.
constexpr Duration time_for_the_other_side = 1s;
/// A report reaches everyone, so changes are gathered for this long.
constexpr Duration report_interval = 50ms;
/// A process repeats itself more often while its call is unanswered.
constexpr Duration life_of_an_unanswered_call = 1s;
/// Shorter than any agent waits for a ballot that is under way.
constexpr Duration repeat_interval = 400ms;
/// What a round of a ballot may take for each agent.
constexpr Duration turn_per_agent = 300us;
constexpr const char* could_not_be_called = "could not be called for the timeout";

bool exceeds(const EpochByConveyor& epochs, EpochByConveyor floor) {
  return raise_to(floor, epochs);
}

/// Whether a program would take the same course after either.
bool are_alike(const Ruling& one, const Ruling& other) {
  return one.verdict.lost == other.verdict.lost &&
         one.verdict.cause.reason == other.verdict.cause.reason && !exceeds(one.done, other.done) &&
         !exceeds(other.done, one.done);
}

Cause silence_cause(Unreachable why) {
  Cause cause{Reason::lost, "did not answer the network for the timeout"};
  if (why != Unreachable::silent) cause.detail += concat(" (", describe(why), ")");
  return cause;
}

}  // namespace

Membership::Membership(const Roster& roster, const Electorate& electorate, Mesh& mesh,
                       int most_to_broadcast)
    : roster_(roster),
      mesh_(mesh),
      electorate_(electorate),
      colleagues_(roster, electorate, mesh),
      self_(colleagues_.self()),
      reports_(electorate_.size()),
      heard_at_(electorate_.size()),
      forwarder_(colleagues_, reports_),
      sender_(colleagues_, forwarder_, sent_),
      departing_(departing_in(roster, electorate)),
      left_(departing_),
      staying_(electorate.everyone()),
      judging_(self_),
      regrouping_(self_) {
  if (electorate_.size() <= most_to_broadcast) sender_.turn_to_broadcast({});
}

void Membership::hear(int from, const PeerMessage::Body& message, Time now) {
  awake_.insert(from);
  heard_at_[from] = now;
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
    if (farewell->is_out) return void(last_votes_.insert_or_assign(from, farewell->on_succession));
    left_.insert(from);
    judging_.hear_last(from, farewell->on_ruling, now);
    regrouping_.hear_last(from, farewell->on_succession, now);
  }
  hear_about(judging_, from, message, now);
  const auto* const proposal = std::get_if<Proposal<Succession>>(&message);
  if (proposal != nullptr && proposal->value && is_secession(from, *proposal->value)) return;
  const auto* const vote = std::get_if<Vote<Succession>>(&message);
  const bool is_apart = !staying_.contains(from) || timed_out_.contains(from) ||
                        reports_[from].unreachable.contains(self_);
  if (vote != nullptr && vote->value && is_apart && is_secession(from, *vote->value)) return;
  hear_about(regrouping_, from, message, now);
}

void Membership::hear_digest(int from, const Digest& digest, Time now) {
  sender_.note_leader(from, now);
  for (const auto& [authors, report] : digest.entries) {
    if (!authors.fits(electorate_.size()) || !is_well_formed(report) || report.has_left) continue;
    std::vector<int> fresh = authors.ranks();
    std::erase_if(fresh, [&, version = report.version](int author) {
      return author == self_ || version <= reports_[author].version;
    });
    for (const int author : fresh) heard_at_[author] = now;
    merge(fresh, report, now);
  }
}

bool Membership::is_secession(int from, const Succession& succession) const {
  if (!succession.minority.contains(from) || succession.minority.contains(self_)) return false;
  const AgentSet rest = staying_ - succession.minority - gone_ - timed_out_;
  return rest.contains(self_) && electorate_.is_quorum(rest, left_);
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
    if (paxos.proposal()) broadcast(*decision, now);
    paxos.learn(*decision);
  }
}

void Membership::merge(std::span<const int> authors, const Report& report, Time now) {
  if (authors.empty() || report.version <= reports_[authors.front()].version) return;
  if (report.told) {
    for (const int author : authors) ruled_alone_.insert(author);
  }
  const RankSet ranks =
      report.exited | report.expelled | electorate_.ranks_of(report.gone | report.given_up);
  // Without a quorum, each that has ruled goes home. That must not put off the news for the next.
  const AgentSet homeward = told_ || is_quorum(staying_) ? AgentSet{} : ruled_alone_;
  if (!gone_.includes(report.gone - homeward) ||
      !lost_.includes(ranks - electorate_.ranks_of(homeward)))
    evidence_at_ = now;
  lost_.merge(ranks);
  gone_.merge(report.gone);
  dropped_early_.merge(report.dropped_early);
  dead_.merge(report.dead);
  given_up_.merge(report.given_up);
  if (authors.front() != self_) vouched_.merge(report.vouched);
  if (!alarm_) alarm_ = report.cause;
  if (accused_.merge(report.unreachable)) accused_at_ = now;
  const auto shared = std::make_shared<const Report>(report);
  for (const int author : authors) {
    if (report.unreachable != reports_[author].unreachable) evidence_at_ = now;
    if (report.is_final() && reported_.insert(author)) reported_at_ = now;
    reports_.set(author, shared);
  }
  assessment_.reset();
}

bool Membership::is_well_formed(const Report& report) const {
  const auto are_agents = [&](const auto&... sets) {
    return (sets.fits(electorate_.size()) && ...);
  };
  return report.exited.fits(roster_.size()) && report.left.fits(roster_.size()) &&
         report.withdrawn.fits(roster_.size()) && report.dismissed.fits(roster_.size()) &&
         report.expelled.fits(roster_.size()) && report.starved.fits(roster_.size()) &&
         (!report.told || is_well_formed(*report.told)) &&
         are_agents(report.gone, report.dead, report.given_up, report.unreachable, report.vouched,
                    report.dropped_early);
}

bool Membership::is_well_formed(const Ruling& ruling) const {
  return ruling.verdict.lost.fits(roster_.size()) && ruling.verdict.left.fits(roster_.size()) &&
         ruling.named.fits(electorate_.size()) && ruling.departing.fits(electorate_.size());
}

void Membership::repeat_to(int agent, Time now) {
  const auto repeat = [&](const auto& paxos) {
    if (paxos.decision()) return send(agent, *paxos.decision(), now);
    if (paxos.proposal()) send(agent, *paxos.proposal(), now);
    if (paxos.vote().promised.round > 0) send(agent, paxos.vote(), now);
  };
  sender_.repeat_to(agent, now);
  forwarder_.repeat_to(agent, now);
  repeat(judging_);
  repeat(regrouping_);
}

void Membership::broadcast(PeerMessage::Body message, Time now) {
  // Nobody is to vote before it has heard of the alarm, and has reported in its turn.
  sender_.share_with(electorate_.everyone(), now);
  colleagues_.send(electorate_.everyone(), std::move(message), now);
}

bool Membership::complain_of(int agent, Time now) {
  if (!timed_out_.insert(agent)) return false;
  evidence_at_ = now;
  return true;
}

void Membership::evict(const AgentSet& agents) {
  own_.given_up.merge(agents);
  own_.dropped_early.merge(agents);
  published_at_ = {};
}

std::optional<Cause> Membership::look_for_trouble(Time now) {
  std::optional<Cause> cause;
  // A further complaint of those would only put off the ruling.
  const AgentSet on_hearsay = accused_on_hearsay();
  if (mesh_.is_sparse()) {
    for (const int agent : (dead_ - own_.dead).ranks()) mesh_.release(electorate_.id_of(agent));
  }
  for (int agent = 0; agent < electorate_.size(); ++agent) {
    const PeerStatus& status = status_of(agent);
    // This agent's clock may be far behind the other end's, if it was paused while their link died.
    const bool is_mutual = reports_[agent].unreachable.contains(self_) && !status.is_gone &&
                           !status.is_callable && now - time_to_confirm >= status.pending_since;
    if ((status.is_unreachable() || is_mutual) && !on_hearsay.contains(agent) &&
        complain_of(agent, now))
      cause = silence_cause(status.unreachable.value_or(Unreachable::silent));
    // Those that left are reported too, since their farewells may not have reached everyone.
    const bool has_left = reports_[agent].has_left;
    const bool is_news = status.is_gone && (!has_left || own_.cause) && own_.gone.insert(agent);
    // Nobody waits for its farewell after that, and it may be alone in knowing of an epoch's end.
    if (is_news && has_left) raise_to(own_.done, reports_[agent].done);
    if (is_news && !has_left) {
      cause = crash_cause();
      own_.dead.insert(agent);
      // It may have died while it told the others.
      if (judging_.decision() && judging_.vote().promised.proposer == agent) {
        sender_.share_with(colleagues_.in_touch(), now);
        colleagues_.send(colleagues_.in_touch(), *judging_.decision(), now);
      }
    }
  }
  // The process may just be dead, and only its agent can tell.
  for (const Rank rank : (uncallable_ - lost_).ranks()) {
    const int agent = electorate_.number_of(roster_.members[rank].agent).value();
    if (agent != self_ && reported_.contains(agent) && complain_of(agent, now)) {
      cause = {Reason::lost, could_not_be_called};
    }
  }
  for (const int agent : deaf_.ranks()) {
    // Another loss is reason enough to regroup, and too late a complaint would miss the ruling.
    if (lost_.empty() && !told_ && reported_.contains(agent) && complain_of(agent, now))
      cause = deafness_cause();
  }
  if (cause || own_.cause) return cause;
  return judging_.decision() ? judging_.decision()->verdict.cause : alarm_;
}

bool Membership::has_blamed_alone() const {
  if (!told_) return false;
  return std::ranges::any_of(deaf_.ranks(), [&](int agent) {
    const auto accuses_it = [&](int other) { return reports_[other].unreachable.contains(agent); };
    return told_->named.contains(agent) && own_.unreachable.contains(agent) &&
           std::ranges::count_if(electorate_.everyone().ranks(), accuses_it) == 1 &&
           reports_[agent].unreachable.count() <= 1;
  });
}

void Membership::step(const Wishes& wishes, Time now) {
  deadline_ = never;
  if (own_.cause) {
    alarmed_at_ = std::min(alarmed_at_, now);
    mesh_.hold_connections();
    update_doubts(now);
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
  if (own_.cause) seek_ruling(now);
  if (own_.cause && told_) {
    let_the_named_leave(now);
    seek_succession(wishes, now);
    publish(now);
  }
  sender_.step(excused(), now);
  if (const auto receipt = forwarder_.step(now)) {
    sender_.hear(self_, *receipt, now);
    deadline_ = now;
  }
}

/// In a sparse mesh its own clock may have started long after the accuser's, or not at all.
AgentSet Membership::accused_on_hearsay() const {
  AgentSet agents = mesh_.is_sparse() ? accused_ - vouched_ - own_.vouched : AgentSet{};
  agents.erase(self_);
  return agents;
}

/// It calls them before it concludes that it has no quorum, since no ballot checks that.
AgentSet Membership::excused() const {
  const AgentSet agents = accused_on_hearsay();
  if (agents.empty() ||
      !electorate_.is_quorum(electorate_.everyone() - agents - gone_ - given_up_, left_))
    return {};
  return agents;
}

void Membership::update_doubts(Time now) {
  // Some packet is always being lost in a large job, so an answer since the news is enough.
  const Time news_at = std::max(
      {evidence_at_, alarmed_at_, pinged_at_, judging_.proposed_at(), regrouping_.proposed_at()});
  const AgentSet doubted_before = std::exchange(doubted_, {});
  const AgentSet vouched_before = std::exchange(own_.vouched, {});
  own_.has_doubts = false;
  const AgentSet on_hearsay = accused_on_hearsay();
  const AgentSet uncalled = excused();
  for (int agent = 0; agent < electorate_.size(); ++agent) {
    const PeerStatus& status = status_of(agent);
    if (status.is_gone || reports_[agent].has_left || timed_out_.contains(agent)) continue;
    // Whatever this agent may yet find out, it is named.
    if (dead_.contains(agent) || given_up_.contains(agent)) continue;
    if (status.is_dormant ? uncalled.contains(agent)
                          : on_hearsay.contains(agent) && (status.is_late || status.is_held_up))
      continue;
    if (status.is_held_up ||
        (status.is_late && (status.answered_at < news_at || !status.is_callable))) {
      doubted_.insert(agent);
      continue;
    }
    if (doubted_before.contains(agent)) mended_at_ = now;
    if (agent == self_ || !accused_.contains(agent)) continue;
    // What this agent knew before a long pause of its own says nothing of a later complaint.
    const bool is_recent = status.answered_at > now - mesh_.timeout();
    // A peer that was dormant may take calls, and be unable to call back.
    const bool is_two_way = !status.is_distant || status.is_connected || status.is_jammed;
    if (is_recent &&
        ((status.answered_at >= accused_at_ && is_two_way) || vouched_before.contains(agent))) {
      own_.vouched.insert(agent);
    } else {
      // Its kernel's acknowledgement of this is an answer.
      if (status.is_told) send(agent, Pong{}, now);
      own_.has_doubts = true;
    }
  }
  if (judging_.decision()) doubted_ = doubted_ - judging_.decision()->named;
  own_.has_doubts |= !doubted_.empty();
  // It may have a complaint as soon as a paused agent reports, and nothing can be ruled before.
  own_.has_doubts |= awaits_word_of_a_dead_link();
  own_.has_doubts |= awaits_word_of_deaf_links();
  own_.has_doubts |= awaits_unanswered_calls(now);
  own_.doubts_only_the_accused = !doubted_.empty() && accused_.includes(doubted_ | timed_out_);
  if (!own_.has_doubts) {
    own_.unreachable = timed_out_;
  } else if (has_come(std::max(reminded_at_, published_at_) + reminder_interval(), now)) {
    remind_of_doubts(now);
  }
}

void Membership::remind_of_doubts(Time now) {
  reminded_at_ = now;
  if (sender_.is_broadcasting()) return broadcast(Pong{}, now);
  // A leader passes on only reports, and this makes the same one new.
  own_.version = reports_[self_].version + 1;
}

/// Deaf links are complained of together, or the first alone would cost its healthy end. But other
/// news does not wait for that.
bool Membership::awaits_word_of_deaf_links() const {
  if (timed_out_.includes(deaf_) || !deaf_.includes(timed_out_) || !lost_.empty() || told_)
    return false;
  for (int agent = 0; agent < electorate_.size(); ++agent) {
    const std::optional<Cause>& cause = (agent == self_ ? own_ : reports_[agent]).cause;
    if (cause && (cause->reason == Reason::aborted || cause->reason == Reason::misuse))
      return false;
    if (status_of(agent).is_unreachable()) return false;
  }
  return true;
}

/// Processes make a conveyor at different times, so its dead links time out one after another. Each
/// would cost a regroup, and perhaps its healthy end. But other news does not wait for them.
bool Membership::awaits_unanswered_calls(Time now) {
  if (unanswered_at_.empty() || !lost_.empty() || told_) return false;
  for (int agent = 0; agent < electorate_.size(); ++agent) {
    const std::optional<Cause>& cause = (agent == self_ ? own_ : reports_[agent]).cause;
    if (cause && cause->reason != Reason::broken_link && cause->detail != could_not_be_called)
      return false;
    if (status_of(agent).is_unreachable()) return false;
  }
  return std::ranges::any_of(unanswered_at_, [&](const auto& call) {
    const int agent = electorate_.number_of(roster_.members[call.first].agent).value();
    // Nothing could come of it while that agent is paused, or once the pair is known to be dead.
    return agent != self_ && reported_.contains(agent) && !timed_out_.contains(agent) &&
           !reports_[agent].unreachable.contains(self_) &&
           !has_come(
               std::min(call.second, alarmed_at_ + mesh_.timeout()) + life_of_an_unanswered_call,
               now);
  });
}

bool Membership::awaits_word_of_a_dead_link() const {
  if (uncallable_.empty() || !lost_.empty() || !accused_.empty() || told_) return false;
  const auto is_a_reason = [](const Report& report) {
    return report.cause && report.cause->reason != Reason::broken_link;
  };
  return std::ranges::none_of(reports_.all(), is_a_reason) &&
         !electorate_.ranks_of(reported_).includes(uncallable_);
}

void Membership::publish(Time now) {
  if (own_ != sent_ && has_come(published_at_ + report_interval, now)) {
    published_at_ = now;
    own_.version = sent_.version + 1;
    merge(self_, own_, now);
    sent_ = own_;
    sender_.publish(now);
    // The report is evidence too, which may call for another.
    deadline_ = std::min(deadline_, now + report_interval);
  }
  if (!sender_.is_broadcasting() && needs_broadcast()) sender_.turn_to_broadcast(now);
}

bool Membership::needs_broadcast() const {
  return accused_.contains(self_) ||
         !electorate_.is_quorum(electorate_.everyone() - gone_ - given_up_ - timed_out_, left_);
}

bool Membership::has_settled(Time now) {
  const Time still_at = std::max(evidence_at_, alarmed_at_) + settling_time;
  if (!has_come(std::max(still_at, mended_at_ + time_to_report), now)) return false;
  // It judges by what it has sent, as the others do.
  const Report& sent = reports_[self_];
  if (!sent.cause || own_.has_doubts || own_.unreachable != sent.unreachable ||
      own_.vouched != sent.vouched)
    return false;
  if (!assessment_) {
    const AgentSet named = judging_.decision() ? judging_.decision()->named : AgentSet{};
    assessment_ =
        assess(reports_, electorate_,
               name_agents(reports_, electorate_, self_, named, left_, mesh_.is_sparse()));
    staying_ = electorate_.everyone() - assessment_->ruling.named;
    // An accuser's word may count for nothing, once it is named itself.
    vouched_.merge(accused_ - assessment_->ruling.named);
  }
  // A farewell that is on its way may yet make a quorum.
  if (!electorate_.is_quorum(staying(), left_) &&
      !(own_.gone | timed_out_ | accused_on_hearsay()).includes(gone_)) {
    for (const int agent : (gone_ - own_.gone).ranks()) mesh_.watch(electorate_.id_of(agent), now);
    return false;
  }
  // The list must be whole, so every agent that stays has to answer or time out. One with doubts
  // will know within the timeout, unless it has been paused, and may yet clear itself or another.
  // But its pauses stop its clock, which must not keep the others from naming whom they accuse.
  const Time cleared_by = accused_.empty() ? never : accused_at_ + time_to_clear + 2 * latency();
  const Duration patience = 3 * reminder_interval() + 2 * latency() + sender_.longest_detour();
  return std::ranges::all_of((electorate_.everyone() - timed_out_ - gone_).ranks(), [&](int agent) {
    return (status_of(agent).answered_at >= alarmed_at_ || sender_.has_answered_a_leader(agent) ||
            !staying().contains(agent)) &&
           (!reports_[agent].has_doubts ||
            (reports_[agent].doubts_only_the_accused && !accused_.contains(agent) &&
             has_come(cleared_by, now)) ||
            has_come(heard_at_[agent] + patience, now));
  });
}

void Membership::seek_ruling(Time now) {
  std::optional<Ruling> ruling;
  bool is_unexplained = false;
  if (!judging_.decision() && has_settled(now)) {
    Ruling own = assessment_->ruling;
    own.departing = choose_departing(reports_, electorate_, own.named, left_);
    judge_shortages(reports_, roster_, own.verdict);
    const Verdict& verdict = own.verdict;
    // A paused agent may be the only one to know that an epoch was done, or what the trouble is.
    is_unexplained = verdict.lost.empty() && (verdict.cause.reason == Reason::broken_link ||
                                              verdict.cause.reason == Reason::lost);
    const bool needs_all =
        is_unexplained || exceeds(assessment_->possible, assessment_->ruling.done);
    if (reported_.includes(staying() - timed_out_) ||
        (!needs_all && has_come(reported_at_ + time_to_report, now))) {
      ruling = precedent().value_or(std::move(own));
    }
  }
  ruling_ready_at_ = ruling ? std::min(ruling_ready_at_, now) : never;
  // If a cut heals just now, its smaller side must not get the larger to vote itself out.
  const bool has_quorum = electorate_.is_quorum(staying(), left_);
  pursue(judging_, has_quorum ? ruling : std::nullopt, ruling_ready_at_,
         is_unexplained ? Voters::all : Voters::quorum, now);

  if (judging_.decision()) return take_ruling(*judging_.decision(), now);
  if (told_ || !ruling) return;
  // A paused agent may know of a loss, so no ruling but the decision is safe for one that stays.
  const bool may_tell = has_quorum
                            ? !staying().contains(self_) && !is_unexplained && are_most_paused(now)
                            : may_rule_alone(now);
  if (!may_tell) return;
  if (!has_quorum) ruling = ruling_of_the_other_side().value_or(*ruling);
  // What it has voted for may have been decided, and others told so.
  told_ = judging_.vote().value.value_or(*ruling);
  own_.told = told_;
  lost_.merge(told_->verdict.lost);
}

std::optional<Ruling> Membership::precedent() const {
  const bool has_quorum = electorate_.is_quorum(staying(), left_);
  const Ruling& own = assessment_->ruling;
  for (const int agent : staying().ranks()) {
    const std::optional<Ruling>& told = agent == self_ ? own_.told : reports_[agent].told;
    if (!told || told->named.contains(agent) || told->named.contains(self_) ||
        exceeds(own.done, told->done)) {
      continue;
    }
    // It must not cost the job anyone who could stay, nor keep any that can't.
    if (has_quorum ? told->named == own.named : own.named.includes(told->named)) return told;
  }
  return std::nullopt;
}

/// A complaint is never taken back, but its other end may be in touch all the same: a cut has
/// healed, or only the processes' links are dead.
AgentSet Membership::accused_but_in_touch() const {
  AgentSet agents;
  for (const int agent : (timed_out_ - gone_ - given_up_ - (left_ - departing_)).ranks()) {
    if (!status_of(agent).is_unreachable() && !status_of(agent).is_gone) agents.insert(agent);
  }
  return agents;
}

bool Membership::awaits_the_other_side(Time now) {
  const AgentSet others = accused_but_in_touch();
  Duration latency{};
  for (const int agent : others.ranks()) latency = std::max(latency, status_of(agent).latency);
  AgentSet self;
  self.insert(self_);
  const AgentSet other_side = (staying() | others) - self;
  if (others.empty() || !electorate_.is_quorum(other_side, left_)) return false;
  const Time halfway = ruling_ready_at_ + time_for_the_other_side / 2;
  if ((!deaf_.empty() || !uncallable_.empty()) && has_come(halfway, now)) {
    // A paused agent's kernel acknowledges this, and that of a host without power does not.
    for (const int agent : other_side.ranks()) {
      const PeerStatus& status = status_of(agent);
      if (status.is_told && status.answered_at < halfway) send(agent, Pong{}, now);
    }
  }
  return !has_come(ruling_ready_at_ + time_for_the_other_side + 3 * latency, now);
}

std::optional<Ruling> Membership::ruling_of_the_other_side() const {
  // After a cut, the reports that this agent has of them may be old.
  if (deaf_.empty() && uncallable_.empty()) return std::nullopt;
  for (const int agent : accused_but_in_touch().ranks()) {
    if (!reported_.contains(agent)) continue;
    const AgentSet named = name_agents(reports_, electorate_, agent, {}, left_);
    const AgentSet other_side = electorate_.everyone() - named - left_;
    // If they have died since they reported, this side may be the only one that can go on.
    if (named.contains(self_) && electorate_.is_quorum(other_side, left_) &&
        have_answered(other_side, ruling_ready_at_ + time_for_the_other_side / 2)) {
      return assess(reports_, electorate_, named).ruling;
    }
  }
  return std::nullopt;
}

bool Membership::may_rule_alone(Time now) {
  // No ballot shows who is still there, and a report may be from a host that has been lost since.
  // So each that this ruling would keep must answer afresh, or time out.
  AgentSet awaited = staying() - reported_;
  for (const int agent : staying().ranks()) {
    if (status_of(agent).answered_at < ruling_ready_at_) awaited.insert(agent);
  }
  if (!are_paused(awaited - timed_out_, ruling_ready_at_, now)) return false;
  if (awaits_the_other_side(now)) return false;
  const std::vector<int> order = (reported_ - assessment_->ruling.named).ranks();
  return precedent() || order.empty() || order.front() == self_ ||
         has_come(ruling_ready_at_ + time_to_set_a_precedent + 2 * latency(), now);
}

bool Membership::are_paused(const AgentSet& agents, Time since, Time now) {
  bool are_all = true;
  for (const int agent : agents.ranks()) {
    if (agent != self_) are_all &= is_paused(agent, since, now);
  }
  return are_all;
}

bool Membership::have_answered(const AgentSet& agents, Time since) const {
  return std::ranges::all_of(agents.ranks(),
                             [&](int agent) { return status_of(agent).answered_at >= since; });
}

/// Those whose kernels take a ping, and that say nothing.
bool Membership::are_most_paused(Time now) {
  // Its own vote may be what makes the quorum, and it would leave with that once it has told.
  AgentSet voters = reported_ - timed_out_ - assessment_->ruling.named;
  voters.insert(self_);
  const bool may_decide = electorate_.is_quorum(voters, left_);
  const bool is_quorum_awake =
      electorate_.is_quorum(awake_ - timed_out_ - assessment_->ruling.named, left_);
  if (pinged_at_ > std::max(evidence_at_, reported_at_) && !is_quorum_awake) {
    if (!have_answered(staying() - timed_out_ - awake_, pinged_at_)) quiet_since_ = now;
    return has_come(std::max(pinged_at_, quiet_since_) + time_to_report, now);
  }
  if (has_come(
          std::max({evidence_at_, reported_at_, pinged_at_}) + (may_decide ? time_to_decide : 0s),
          now)) {
    pinged_at_ = now;
    awake_ = {};
    awake_.insert(self_);
    broadcast(Ping{}, now);
  }
  return false;
}

void Membership::take_ruling(const Ruling& ruling, Time now) {
  if (std::exchange(has_taken_decision_, true)) return;
  assessment_.reset();
  lost_.merge(ruling.verdict.lost);
  departing_.merge(ruling.departing);
  left_.merge(departing_);
  // Their links to the proposer may be the dead ones.
  for (const int agent : ruling.named.ranks()) {
    if (!status_of(agent).is_dormant) send(agent, ruling, now);
  }
  if (!told_) told_ = ruling;
  if (ruling.named.contains(self_)) return;
  // Its processes can't go on with others that were told something else.
  if (!are_alike(*told_, ruling)) own_.given_up.insert(self_);
}

/// One that the decision named, and that has left, must not count against those that it kept.
void Membership::let_the_named_leave(Time now) {
  const std::optional<Ruling>& decision = judging_.decision();
  if (!decision || decision->named.contains(self_)) return;
  for (const auto& [agent, vote] : std::exchange(last_votes_, {})) {
    if (!decision->named.contains(agent)) continue;
    // What a side without a quorum has voted for must not come to bind this one.
    if (vote.value && !vote.value->minority.empty()) continue;
    left_.insert(agent);
    regrouping_.hear_last(agent, vote, now);
    assessment_.reset();
  }
}

void Membership::seek_succession(const Wishes& wishes, Time now) {
  std::optional<Succession> succession;
  minority_.reset();
  if (!wishes.is_ready) own_.is_ready = false;
  own_.news.merge(wishes.news);
  // It does not wait for those of its own that another has given up, and the leader may not know.
  const RankSet present = electorate_.ranks_of(self_) - own_.exited;
  own_.expelled.merge(present - (present - lost_));
  if (has_settled(now)) {
    if (!electorate_.is_quorum(staying(), left_)) minority_ = electorate_.votes_of(staying());
    const bool may_go_on = minority_ ? wishes.allow_minority : judging_.decision().has_value();
    if (minority_ && wishes.is_ready && may_go_on) {
      // Each may have given a ruling of its own, and only those whose rulings agree can go on.
      own_.given_up.merge(told_->named - assessment_->ruling.named);
      own_.told = told_;
    }
    if (wishes.is_ready && may_go_on) succession = draw_succession(wishes);
  }
  // If no process stays, nobody is left to lead, and to tell those here that they are out.
  if (succession && !is_well_formed(*succession) && !staying().contains(self_))
    own_.given_up.insert(self_);
  if (succession && !own_.is_ready) {
    // Replacements can be expected for those that exited, but not for those that were cut off.
    const auto is_complete = [&] {
      RankSet expelled = electorate_.ranks_of(accused_ - staying());
      for (const Report& report : reports_.all())
        expelled.merge(report.expelled | electorate_.ranks_of(report.given_up));
      return roster_.after(*succession).full_size() >= roster_.full_size() - expelled.count();
    };
    const auto is_any_expected = [&] {
      return std::ranges::any_of(staying().ranks(), [&](int agent) {
        const Report& report = agent == self_ ? own_ : reports_[agent];
        return report.expects_applicant && !report.has_left;
      });
    };
    own_.is_ready = !wishes.replacements_due || has_come(*wishes.replacements_due, now) ||
                    is_complete() || (has_come(wishes.unexpected_due, now) && !is_any_expected());
  }
  own_.awaits_replacements = succession && !own_.is_ready;
  const auto is_ready = [&](int agent) {
    return agent == self_ ? own_.is_ready : reports_[agent].is_ready;
  };
  if (succession && (!wishes.replacements_due || !is_well_formed(*succession) ||
                     !std::ranges::all_of(staying().ranks(), is_ready))) {
    succession.reset();
  }
  succession_ready_at_ = succession ? std::min(succession_ready_at_, now) : never;
  pursue(regrouping_, succession, succession_ready_at_,
         minority_ && wishes.allow_minority && wishes.replacements_due ? Voters::quorum_or_all
                                                                       : Voters::quorum,
         now);
}

Succession Membership::draw_succession(const Wishes& wishes) const {
  Succession succession = wishes.outsiders;
  for (const int agent : departing_.ranks())
    succession.departing.push_back(electorate_.id_of(agent));
  succession.news = own_.news;
  for (const Report& report : reports_.all()) succession.news.merge(report.news);
  if (minority_) succession.minority = electorate_.everyone() - (accused_ - staying());
  succession.lost =
      lost_ | own_.exited | electorate_.ranks_of(own_.given_up) | assessment_->ruling.verdict.lost;
  // Without a quorum, those go on that were told the same as the lowest with a process.
  const Ruling* model = nullptr;
  for (const int agent : staying().ranks()) {
    const std::optional<Ruling>& told = agent == self_ ? own_.told : reports_[agent].told;
    if (minority_ && told && !succession.lost.includes(electorate_.ranks_of(agent))) {
      if (model == nullptr) model = &*told;
      if (!are_alike(*told, *model)) succession.lost.merge(electorate_.ranks_of(agent));
    }
    const std::vector<Member>& applicants = reports_[agent].applicants;
    succession.applicants.insert(succession.applicants.end(), applicants.begin(), applicants.end());
  }
  // If only leavers ask, the job is ending, and a newcomer would be left to begin it again.
  if (succession.news.is_only_of_leavers()) succession.applicants.clear();
  if (model == nullptr) model = judging_.decision() ? &*judging_.decision() : &*told_;
  // To call leave() instead of regrouping is how a job shrinks. Any other end is in a list.
  succession.unlisted = succession.lost - own_.withdrawn;
  if (!succession.news.is_unaware) succession.unlisted = succession.unlisted - model->verdict.lost;
  for (const Report& report : reports_.all())
    succession.unlisted = succession.unlisted - report.withdrawn;
  return succession;
}

template <typename Value>
void Membership::pursue(Paxos<Value>& paxos, std::optional<Value> value, Time ready_at,
                        Voters needed, Time now) {
  // The end of a dead link that is to go can't have heard all that the other end has to say. It
  // leads only if nobody else does, since each may think that it is the one.
  if (value && !staying().contains(self_) &&
      !(reported_.includes(staying()) && has_come(ready_at + mesh_.timeout(), now))) {
    value.reset();
  }
  // A ballot that can't succeed would only make the next one wait longer.
  if (value && (needed == Voters::quorum_or_all || electorate_.is_quorum(reported_, left_))) {
    // Those that have reported take turns, the lowest first.
    const std::vector<int> order = (reported_ - assessment_->ruling.named).ranks();
    const auto place = static_cast<int>(std::ranges::find(order, self_) - order.begin());
    // Any but a hub would have to call everyone, so those give a busy leader more time.
    const bool must_call = mesh_.is_sparse() && !mesh_.hubs().contains(self_);
    const Duration delay = latency() + (must_call ? electorate_.size() * turn_per_agent : 0s);
    if (has_come(paxos.turn(ready_at, place, staying(), delay), now)) {
      paxos.start(now);
      broadcast(*paxos.proposal(), now);
    }
  }
  const auto is_quorum = [&](const AgentSet& voters, const AgentSet& left) {
    return electorate_.is_quorum(voters, left | departing_) ||
           (needed == Voters::quorum_or_all && voters.includes(staying()));
  };
  if (!paxos.proposal()) return;
  // A report may be from before a cut, or be on its way, so all that stay must vote in the first
  // phase unless they are paused.
  const AgentSet absent = staying() - timed_out_ - paxos.voters();
  const bool is_fresh = absent.empty() || (needed != Voters::all && !paxos.proposal()->value &&
                                           are_paused(absent, paxos.proposed_at(), now));
  // It takes seconds to show that one is paused that has no room or no connection. Whoever took
  // over meanwhile would have to start on that afresh, so this agent shows that it is still at
  // work.
  if (mesh_.is_sparse() && value && !is_fresh && needed != Voters::all &&
      !paxos.proposal()->value &&
      now < paxos.proposed_at() + mesh_.timing().keepalive + time_to_decide &&
      has_come(std::max(repeated_at_, paxos.proposed_at()) + repeat_interval +
                   electorate_.size() * turn_per_agent,
               now)) {
    repeated_at_ = now;
    colleagues_.send(paxos.voters(), *paxos.proposal(), now);
  }
  while (paxos.advance(is_fresh ? value : std::nullopt, is_quorum, now)) {
    if (paxos.decision()) return broadcast(*paxos.decision(), now);
    broadcast(*paxos.proposal(), now);
  }
}

Farewell Membership::farewell() const {
  Farewell farewell{own_, judging_.vote(), regrouping_.vote()};
  ++farewell.report.version;
  farewell.report.has_left = true;
  farewell.is_out = !staying_.contains(self_) || !electorate_.is_quorum(staying_, left_) ||
                    (told_ && told_->named.contains(self_));
  farewell.decision = judging_.decision();
  return farewell;
}

std::optional<Leavers> Membership::leavers() const {
  if (own_.cause || lost_.empty()) return std::nullopt;
  std::optional<Leavers> leavers;
  for (const Report& report : reports_.all()) {
    if (!report.done_by_leavers) continue;
    if (!leavers)
      leavers = {.done_by_all = *report.done_by_leavers, .made_by_all = report.made_by_leavers};
    raise_to(leavers->done, report.done);
    lower_to(leavers->done_by_all, *report.done_by_leavers);
    lower_to(leavers->made_by_all, report.made_by_leavers);
  }
  return leavers;
}

bool Membership::has_quitter() const {
  return std::ranges::any_of(reports_.all(), &Report::has_quitter);
}

bool Membership::has_heir() const {
  return std::ranges::any_of(electorate_.everyone().ranks(), [&](int agent) {
    return agent != self_ && !reports_[agent].has_notice &&
           !lost_.includes(electorate_.ranks_of(agent));
  });
}

bool Membership::have_all_gone() const {
  RankSet gone = electorate_.ranks_of(dead_) | own_.exited;
  for (const Report& report : reports_.all()) gone.merge(report.exited);
  return gone.count() >= roster_.size();
}

bool Membership::awaits_replacements() const {
  return std::ranges::any_of(reports_.all(), &Report::awaits_replacements);
}

bool Membership::needs_own_vote(bool can_be_replaced) const {
  if (minority_) return false;
  // Even one that is to be named may be what the ruling lacks, if others are paused.
  if (!staying_.contains(self_)) return !judging_.decision();
  if (!can_be_replaced || !awaits_replacements()) return true;
  // Every agent that has no process may be leaving at this very moment.
  AgentSet leaving = left_;
  for (const int agent : staying_.ranks()) {
    if (lost_.includes(electorate_.ranks_of(agent))) leaving.insert(agent);
  }
  return !electorate_.is_quorum(staying_, leaving);
}

AgentSet Membership::vacant_but_needed() const {
  if (!own_.cause) return {};
  AgentSet occupied;
  AgentSet vacant;
  AgentSet unready;
  for (const int agent : (staying_ - gone_ - given_up_).ranks()) {
    if (reports_[agent].has_left) continue;
    const RankSet& ranks = electorate_.ranks_of(agent);
    (!ranks.empty() && lost_.includes(ranks) ? vacant : occupied).insert(agent);
    if (!reports_[agent].is_ready) unready.insert(agent);
  }
  // One that is ready has only its vote left to give.
  return electorate_.is_quorum(occupied, left_) ? vacant - (vacant - unready) : vacant;
}

bool Membership::is_excluded(Rank rank) const {
  return lost_.contains(rank) || own_.given_up.contains(self_);
}

bool Membership::has_come(Time time, Time now) {
  if (now < time) deadline_ = std::min(deadline_, time);
  return now >= time;
}

}  // namespace relay
