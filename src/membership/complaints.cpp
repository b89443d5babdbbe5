#include "membership/complaints.hpp"

#include <algorithm>
#include <utility>

#include "membership/removals.hpp"
#include "os/text.hpp"

namespace relay {
namespace {

/// For a write to get through to one that has complained of this agent, if their link has mended.
constexpr Duration time_to_confirm = 1500ms;
/// A process repeats itself more often while its call is unanswered.
constexpr Duration life_of_an_unanswered_call = 1s;
constexpr const char* could_not_be_called = "could not be called for the timeout";

Cause silence_cause(Unreachable why) {
  Cause cause{Reason::lost, "did not answer the network for the timeout"};
  if (why != Unreachable::silent) cause.detail += concat(" (", describe(why), ")");
  return cause;
}

}  // namespace

bool Complaints::complain_of(int agent, Time now) {
  if (!known_.timed_out.insert(agent)) return false;
  known_.evidence_at = now;
  return true;
}

std::optional<Cause> Complaints::look_for_trouble(Time now) {
  std::optional<Cause> cause;
  for (int agent = 0; agent < known_.electorate.size(); ++agent) {
    const PeerStatus& status = colleagues_.status_of(agent);
    // This agent's clock may be far behind the other end's, if it was paused while their link died.
    const bool is_mutual = known_.reports[agent].unreachable.contains(known_.self) &&
                           !status.is_gone && !status.is_callable &&
                           now - time_to_confirm >= status.pending_since;
    if ((status.is_unreachable() || is_mutual) && complain_of(agent, now)) {
      cause = silence_cause(status.unreachable.value_or(Unreachable::silent));
      known_.later_silences.note_timeout(std::max(status.answered_at, now - mesh_.timeout()));
    }
    // Those that left are reported too, since their farewells may not have reached everyone.
    const bool has_left = known_.reports[agent].has_left;
    const bool is_news =
        status.is_gone && (!has_left || known_.own.cause) && known_.own.gone.insert(agent);
    // Nobody waits for its farewell after that, and it may be alone in knowing of an epoch's end.
    if (is_news && has_left) raise_to(known_.own.done, known_.reports[agent].done);
    if (is_news && !has_left) {
      cause = crash_cause();
      known_.own.dead.insert(agent);
    }
  }
  for (const int agent : (known_.given_up | known_.own.given_up).ranks())
    mesh_.write_off(known_.electorate.id_of(agent));
  std::optional<Cause> of_a_link = look_at_process_links(now);
  return of_a_link ? of_a_link : cause;
}

std::optional<Cause> Complaints::look_at_process_links(Time now) {
  std::optional<Cause> cause;
  // The process may just be dead, and only its agent can tell.
  for (const Rank rank : (uncallable_ - known_.lost).ranks()) {
    const int agent = known_.electorate.number_of(known_.roster.members[rank].agent).value();
    if (agent != known_.self && known_.reported.contains(agent) && complain_of(agent, now)) {
      cause = {Reason::lost, could_not_be_called};
    }
  }
  return cause;
}

void Complaints::update_deferred(Time now) {
  deferred_ = {};
  const AgentSet first = known_.timed_out | known_.accused;
  // If one of those answers somebody, it has dead links. It takes them all to find the bad end.
  if (first.empty() || known_.told || first != first - known_.vouched - known_.own.vouched) return;
  for (const int agent : (known_.electorate.everyone() - known_.written_off()).ranks()) {
    const PeerStatus& status = colleagues_.status_of(agent);
    if (status.is_gone || !LaterSilences::is_silent(status, mesh_.timing(), now)) continue;
    if (status.is_late && known_.later_silences.has_outlasted_them(status, mesh_.timing()))
      known_.own.silent_later.insert(agent);
    if (known_.own.silent_later.contains(agent) || known_.silent_later.contains(agent))
      deferred_.insert(agent);
  }
  // Only a ballot can do without them.
  if (!known_.is_quorum(known_.electorate.everyone() - known_.written_off() - deferred_))
    deferred_ = {};
}

void Complaints::update_doubts(const std::optional<Ruling>& decision, Time asked_at, Time now) {
  update_deferred(now);
  deferred_.merge(known_.to_remove);
  // Some packet is always being lost in a large job, so an answer since the news is enough.
  const Time news_at = std::max({known_.evidence_at, known_.alarmed_at, asked_at});
  const AgentSet doubted_before = std::exchange(doubted_, {});
  const AgentSet vouched_before = std::exchange(known_.own.vouched, {});
  known_.own.has_doubts = false;
  // Whatever this agent may yet find out about those, the ruling is the same.
  const AgentSet settled = known_.timed_out | known_.dead | known_.given_up | deferred_;
  for (int agent = 0; agent < known_.electorate.size(); ++agent) {
    const PeerStatus& status = colleagues_.status_of(agent);
    if (status.is_gone || known_.reports[agent].has_left || settled.contains(agent)) continue;
    if (status.is_held_up ||
        (status.is_late && (status.answered_at < news_at || !status.is_callable))) {
      doubted_.insert(agent);
      continue;
    }
    if (doubted_before.contains(agent)) mended_at_ = now;
    if (agent != known_.self && known_.accused.contains(agent))
      vouch_or_ask(agent, vouched_before.contains(agent), now);
  }
  if (decision) doubted_ = doubted_ - decision->named;
  known_.own.has_doubts |= !doubted_.empty();
  // It may have a complaint as soon as a paused agent reports, and nothing can be ruled before.
  known_.own.has_doubts |= awaits_word_of_a_dead_link();
  known_.own.has_doubts |= awaits_unanswered_calls(now);
  known_.own.doubts_only_the_accused =
      !doubted_.empty() && known_.accused.includes(doubted_ | known_.timed_out);
  if (!known_.own.has_doubts) known_.own.unreachable = known_.timed_out;
}

void Complaints::vouch_or_ask(int agent, bool has_vouched, Time now) {
  const PeerStatus& status = colleagues_.status_of(agent);
  // What this agent knew before a long pause of its own says nothing of a later complaint.
  const bool is_recent = status.answered_at > now - mesh_.timeout();
  if (is_recent && (status.answered_at >= known_.accused_at || has_vouched)) {
    known_.own.vouched.insert(agent);
  } else {
    // Its kernel's acknowledgement of this is an answer.
    if (status.is_told) colleagues_.send(agent, Pong{}, now);
    known_.own.has_doubts = true;
  }
}

/// Processes make a conveyor at different times, so its dead links time out one after another. Each
/// would cost a regroup, and perhaps its healthy end. But other news does not wait for them.
bool Complaints::awaits_unanswered_calls(Time now) {
  if (unanswered_at_.empty() || !known_.lost.empty() || known_.told) return false;
  for (int agent = 0; agent < known_.electorate.size(); ++agent) {
    const std::optional<Cause>& cause =
        (agent == known_.self ? known_.own : known_.reports[agent]).cause;
    if (cause && cause->reason != Reason::broken_link && cause->detail != could_not_be_called)
      return false;
    if (colleagues_.status_of(agent).is_unreachable()) return false;
  }
  return std::ranges::any_of(unanswered_at_, [&](const auto& call) {
    const int agent = known_.electorate.number_of(known_.roster.members[call.first].agent).value();
    // Nothing could come of it while that agent is paused, or once the pair is known to be dead.
    return agent != known_.self && known_.reported.contains(agent) &&
           !known_.timed_out.contains(agent) &&
           !known_.reports[agent].unreachable.contains(known_.self) &&
           !deadline_.has_come(std::min(call.second, known_.alarmed_at + mesh_.timeout()) +
                                   life_of_an_unanswered_call,
                               now);
  });
}

bool Complaints::awaits_word_of_a_dead_link() const {
  if (uncallable_.empty() || !known_.lost.empty() || !known_.accused.empty() || known_.told)
    return false;
  const auto is_a_reason = [](const Report& report) {
    return report.cause && report.cause->reason != Reason::broken_link;
  };
  return std::ranges::none_of(known_.reports.all(), is_a_reason) &&
         !known_.electorate.ranks_of(known_.reported).includes(uncallable_) &&
         grant_refusing_ranks(known_).empty();
}

}  // namespace relay
