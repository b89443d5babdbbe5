#include "membership/detour/search.hpp"

#include <algorithm>
#include <numeric>

#include "roster/crowd.hpp"

namespace relay::detour {
namespace {

/// A third pings the peer when it is first asked, and knows about this much later.
constexpr Duration least_interval = 120ms;
/// Nearly any third will do for one dead path, so the first rounds ask few.
constexpr int narrow_rounds = 2;
constexpr int thirds_in_a_narrow_round = 3;
constexpr int most_doublings = 16;
/// However often it is hurried, only so many rounds are ahead of the steady pace.
constexpr int rounds_in_a_burst = 8;

Duration steady_interval(const detector::Timing& timing) {
  return std::min<Duration>(500ms, timing.timeout / 16);
}

/// Steps of that length come to every member, and any few of them lie far apart.
int scattering_stride(int members) {
  int stride = members * 618 / 1000;
  while (std::gcd(stride, members) != 1) ++stride;
  return stride;
}

}  // namespace

void Search::hurry() {
  rounds_ = 0;
}

void Search::slow_down() {
  rounds_ = most_doublings;
}

void Search::take_tip(AgentId third) {
  if (third == proven_ || !can_be_asked(third) || !paths_.members->number_of(third)) return;
  suggest(third);
  hurry();
}

bool Search::step(const std::vector<AgentId>& wanted, bool full, Time now) {
  wanted_ = wanted;
  if (wanted.empty()) {
    woken_.clear();
    suggested_.clear();
    return false;
  }
  const bool is_due = now >= next_round();
  if (is_due) begin_round(full, now);
  paths_.context.step_by(next_round());
  return is_due;
}

Time Search::next_round() const {
  const detector::Timing& timing = paths_.context.timing;
  const int doublings = std::clamp(rounds_ - 1, 0, most_doublings);
  return std::max(
      last_round_ + std::min<Duration>(least_interval * (1 << doublings), timing.timeout / 8),
      paid_until_ - rounds_in_a_burst * steady_interval(timing));
}

void Search::begin_round(bool full, Time now) {
  const AgentList& members = *paths_.members;
  const bool is_narrow = !full && rounds_ < narrow_rounds;
  int room = is_narrow ? std::min(thirds_in_a_narrow_round, most_thirds_) : most_thirds_;
  if (members.number_of(proven_)) suggest(proven_);
  for (const AgentId third : std::exchange(suggested_, {})) {
    // Busy thirds answer late and are asked again. More on top of them would make all busier.
    if (ask(third, now) && woken_.contains(third) && may_fill_a_link(wanted_.size())) --room;
  }
  // Each agent begins at a place of its own, which spreads the load.
  const auto start = static_cast<std::int64_t>((paths_.context.self.id % members.size()) + passed_);
  const int stride = scattering_stride(members.size());
  int seen = 0;
  for (; seen < members.size() && room > 0; ++seen)
    room -=
        ask(members[static_cast<int>((start + seen) * stride % members.size())].id, now) ? 1 : 0;
  if (!is_narrow) passed_ = (passed_ + seen) % members.size();
  last_round_ = now;
  paid_until_ = std::max(paid_until_, now) + steady_interval(paths_.context.timing);
  rounds_ = std::min(rounds_ + 1, most_doublings);
}

bool Search::can_be_asked(AgentId third) const {
  const detector::Peer* const peer = paths_.find(third);
  return peer != nullptr && (is_sound(peer->status()) || paths_.is_serving_leaver(*peer));
}

bool Search::ask(AgentId third, Time now) {
  if (!can_be_asked(third)) return false;
  const auto woken = woken_.find(third);
  const Time owed_since = woken == woken_.end() ? now : woken->second;
  const auto [question, is_new] = unanswered_.try_emplace(third, Question{owed_since, now, now});
  // Questions must not pile up in front of one that is paused.
  if (!is_new && now < question->second.asked_at + paths_.context.timing.timeout / 2) return false;
  question->second.asked_at = now;
  paths_.send(third, SightingQuery{now.time_since_epoch().count(), wanted_}, now);
  return true;
}

void Search::note_answer(AgentId third, bool is_of_use) {
  if (!is_of_use) return ask_again(third);
  unanswered_.erase(third);
  woken_.erase(third);
}

void Search::note_loss(AgentId third) {
  if (unanswered_.contains(third)) ask_again(third);
}

void Search::note_word_from(AgentId third, Time now) {
  const auto found = unanswered_.find(third);
  if (found != unanswered_.end() && now >= found->second.asked_at + paths_.patience_with(third))
    ask_again(third);
}

void Search::ask_again(AgentId third) {
  const auto question = unanswered_.extract(third);
  woken_.try_emplace(third, question ? question.mapped().owed_since : last_round_);
  suggest(third);
  hurry();
}

bool Search::is_round_over(Time begun_at, Time now) {
  return std::ranges::all_of(unanswered_, [&](const auto& entry) {
    const Time due = entry.second.first_asked_at + paths_.patience_with(entry.first);
    if (entry.second.owed_since > begun_at || now >= due) return true;
    paths_.context.step_by(due);
    return false;
  });
}

bool Search::is_possible_third(AgentId third, AgentId peer) const {
  const detector::Peer* const found = paths_.find(third);
  return third != peer && found != nullptr && !found->status().is_absent() &&
         !written_off_.contains(third);
}

bool Search::has_possible_third(AgentId peer) const {
  for (int member = 0; member < paths_.members->size(); ++member) {
    if (is_possible_third((*paths_.members)[member].id, peer)) return true;
  }
  return false;
}

std::vector<AgentId> Search::mute_thirds(Time now, Time round) const {
  std::vector<AgentId> mute;
  const auto add = [&](AgentId third, Time owed_since) {
    if (owed_since <= round || now > paths_.in_time_until(third, owed_since)) mute.push_back(third);
  };
  for (const auto& [third, owed_since] : woken_) add(third, owed_since);
  for (const auto& [third, question] : unanswered_) {
    if (now >= question.first_asked_at + paths_.patience_with(third))
      add(third, question.owed_since);
  }
  return mute;
}

bool Search::has_mute_third(AgentId peer, Time now) const {
  return std::ranges::any_of(mute_thirds(now),
                             [&](AgentId third) { return is_possible_third(third, peer); });
}

bool Search::needs_the_mute(Time now, Time round) const {
  std::vector<AgentId> out = mute_thirds(now, round);
  // One that is itself behind a dead path will never answer.
  std::erase_if(out, [&](AgentId third) { return !is_possible_third(third, /*peer=*/0); });
  if (out.empty() || !is_quorum_without_ || !is_quorum_without_(wanted_)) return false;
  out.insert(out.end(), wanted_.begin(), wanted_.end());
  return !is_quorum_without_(out);
}

void Search::note_new_members() {
  written_off_.clear();
  const auto is_no_member = [&](const auto& entry) {
    return !paths_.members->number_of(entry.first);
  };
  std::erase_if(woken_, is_no_member);
  std::erase_if(unanswered_, is_no_member);
  hurry();
}

}  // namespace relay::detour
