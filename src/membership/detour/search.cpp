#include "membership/detour/search.hpp"

#include <algorithm>

namespace relay::detour {
namespace {

/// A third pings the peer when it is first asked, and knows about this much later.
constexpr Duration least_interval = 120ms;
/// Nearly any third will do for one dead path, so the first rounds ask few.
constexpr int narrow_rounds = 2;
constexpr int thirds_in_a_narrow_round = 3;
constexpr int most_doublings = 16;

}  // namespace

void Search::hurry() {
  rounds_ = 0;
}

void Search::slow_down() {
  rounds_ = most_doublings;
}

bool Search::step(const std::vector<AgentId>& wanted, bool full, Time now) {
  wanted_ = wanted;
  if (wanted.empty()) {
    woken_.clear();
    suggested_.clear();
    return false;
  }
  const auto next_round = [&] {
    const int doublings = std::clamp(rounds_ - 1, 0, most_doublings);
    return last_round_ +
           std::min<Duration>(least_interval * (1 << doublings), paths_.context.timing.timeout / 8);
  };
  const bool is_due = now >= next_round();
  if (is_due) {
    const AgentList& members = *paths_.members;
    const bool is_narrow = !full && rounds_ < narrow_rounds;
    int room = is_narrow ? std::min(thirds_in_a_narrow_round, most_thirds_) : most_thirds_;
    for (const AgentId third : std::exchange(suggested_, {})) ask(third, wanted, now);
    // Each agent begins at a place of its own, which spreads the load.
    const auto start = static_cast<int>((paths_.context.self.id + passed_) % members.size());
    int seen = 0;
    for (; seen < members.size() && room > 0; ++seen)
      room -= ask(members[(start + seen) % members.size()].id, wanted, now) ? 1 : 0;
    if (!is_narrow) passed_ = (passed_ + seen) % members.size();
    last_round_ = now;
    rounds_ = std::min(rounds_ + 1, most_doublings);
  }
  paths_.context.step_by(next_round());
  return is_due;
}

bool Search::ask(AgentId third, const std::vector<AgentId>& wanted, Time now) {
  const detector::Peer* const peer = paths_.find(third);
  if (peer == nullptr || !(is_sound(peer->status()) || paths_.is_serving_leaver(*peer)))
    return false;
  const auto [question, is_new] = unanswered_.try_emplace(third, Question{now, now});
  // Questions must not pile up in front of one that is paused.
  if (!is_new && now < question->second.asked_at + paths_.context.timing.timeout / 2) return false;
  question->second.asked_at = now;
  paths_.send(third, SightingQuery{now.time_since_epoch().count(), wanted}, now);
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
  unanswered_.erase(third);
  woken_.insert(third);
  suggest(third);
  hurry();
}

bool Search::is_round_over(Time begun_at, Time now) {
  return std::ranges::all_of(unanswered_, [&](const auto& entry) {
    const Time asked_at = entry.second.first_asked_at;
    const Time due = asked_at + paths_.patience_with(entry.first);
    if (asked_at > begun_at || now >= due) return true;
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

std::vector<AgentId> Search::mute_thirds(Time now) const {
  std::vector<AgentId> mute{woken_.begin(), woken_.end()};
  for (const auto& [third, question] : unanswered_) {
    if (now >= question.first_asked_at + paths_.patience_with(third)) mute.push_back(third);
  }
  return mute;
}

bool Search::has_mute_third(AgentId peer, Time now) const {
  return std::ranges::any_of(mute_thirds(now),
                             [&](AgentId third) { return is_possible_third(third, peer); });
}

bool Search::needs_the_mute(Time now) const {
  std::vector<AgentId> out = mute_thirds(now);
  // One that is itself behind a dead path will never answer.
  std::erase_if(out, [&](AgentId third) { return !is_possible_third(third, /*peer=*/0); });
  if (out.empty() || !is_quorum_without_ || !is_quorum_without_(wanted_)) return false;
  out.insert(out.end(), wanted_.begin(), wanted_.end());
  return !is_quorum_without_(out);
}

void Search::note_new_members() {
  written_off_.clear();
  std::erase_if(woken_, [&](AgentId third) { return !paths_.members->number_of(third); });
  std::erase_if(unanswered_,
                [&](const auto& entry) { return !paths_.members->number_of(entry.first); });
  hurry();
}

}  // namespace relay::detour
