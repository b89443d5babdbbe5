#include "membership/farewell_relay.hpp"

#include <algorithm>
#include <utility>

#include "membership/detector/own_message.hpp"

namespace relay {
namespace {

using detector::own_message;

/// A round costs a message for each agent, so among many the farewells are gathered for longer.
constexpr Duration gathering_time_per_agent = 250us;
constexpr Duration longest_gathering = 250ms;
/// One that others hand their farewells to stays for so many gatherings, while more keep coming.
/// Each agent that takes over from the hubs must first call everyone.
constexpr int gatherings_to_linger = 6;

Duration gathering_time(const Mesh& mesh) {
  return std::min(mesh.members().size() * gathering_time_per_agent, longest_gathering);
}

}  // namespace

void FarewellRelay::leave(LastWords words, AgentSet lost, Time now) {
  own_ = std::move(words);
  lost_ = std::move(lost);
  left_at_ = now;
  step(now);
}

void FarewellRelay::hear(AgentId from, const FarewellReceipt& receipt) {
  if (!asked_.contains(from)) return;
  std::set<AgentId> by_all;
  for (const AgentId peer : receipt.missed) {
    const std::optional<int> agent = mesh_.members().number_of(peer);
    if (agent && !lost_.contains(*agent) && (!missed_ || missed_->contains(peer)))
      by_all.insert(peer);
  }
  missed_ = std::move(by_all);
}

void FarewellRelay::take(LastWords words, Time now) {
  if (waiting_.empty()) next_round_ = now + gathering_time(mesh_);
  taken_at_ = now;
  const AgentId author = words.author;
  waiting_.insert(author);
  words_.insert_or_assign(author, std::move(words));
}

void FarewellRelay::repeat_to(AgentId peer, Time now) {
  if (!missed_ && asked_.contains(peer)) mesh_.send(peer, own_message(*own_), now);
  std::vector<AgentId> authors;
  for (const auto& [author, words] : words_) {
    if (!waiting_.contains(author) && mesh_.members().number_of(author)) authors.push_back(author);
  }
  if (!authors.empty()) tell({peer}, authors, now);
}

void FarewellRelay::step(Time now) {
  deadline_ = never;
  if (missed_) {
    // One that has been told may end without another word.
    std::erase_if(*missed_, [&](AgentId peer) {
      return mesh_.is_released(peer) || (has_told_the_missed_ && mesh_.status_of(peer).is_told);
    });
    has_told_the_missed_ = true;
    // Its farewell tells those that still wait for it to turn to another.
    return;
  }
  if (own_) await_receipt(now);
  if (round_) follow_round(now);
  if (round_ || waiting_.empty() || missed_) return;
  if (now >= next_round_) start_round(now);
  deadline_ = std::min(deadline_, round_ ? now + detector::look_interval : next_round_);
}

bool FarewellRelay::can_relay(AgentId peer) const {
  const PeerStatus& status = mesh_.status_of(peer);
  return !status.is_gone && !status.has_closed && !status.is_late;
}

void FarewellRelay::await_receipt(Time now) {
  if (now >= receipt_due_ ||
      std::ranges::none_of(asked_, [&](AgentId peer) { return can_relay(peer); }))
    ask_more(now);
  deadline_ = receipt_due_;
  if (!asked_.contains(own_->author) || words_.contains(own_->author)) return;
  const Duration gathering = gathering_time(mesh_);
  const Time due = std::min(std::max(left_at_, taken_at_) + 2 * gathering,
                            left_at_ + gatherings_to_linger * gathering);
  if (now >= due) return take(*own_, now);
  deadline_ = due;
}

void FarewellRelay::ask_more(Time now) {
  receipt_due_ = now + mesh_.timing().least_allowance + 2 * gathering_time(mesh_);
  auto wanted = 1 + std::ranges::count_if(asked_, [&](AgentId peer) { return can_relay(peer); });
  for (int agent = 0; agent < mesh_.members().size() && wanted > 0; ++agent) {
    const AgentId id = mesh_.members()[agent].id;
    const bool is_self = id == own_->author;
    if (!is_self && (lost_.contains(agent) || !can_relay(id))) continue;
    if (!asked_.insert(id).second) continue;
    if (is_self) {
      receipt_due_ = never;
      return;
    }
    mesh_.send(id, own_message(*own_), now);
    --wanted;
  }
}

void FarewellRelay::start_round(Time now) {
  round_ = {{waiting_.begin(), waiting_.end()}};
  waiting_.clear();
  for (int agent = 0; agent < mesh_.members().size(); ++agent) {
    const AgentId id = mesh_.members()[agent].id;
    if (id != mesh_.self().id && !mesh_.status_at(agent).is_gone) round_->missed.push_back(id);
  }
  tell(round_->missed, round_->authors, now);
}

void FarewellRelay::follow_round(Time now) {
  std::erase_if(round_->missed, [&](AgentId peer) {
    return mesh_.status_of(peer).is_told || mesh_.status_of(peer).is_gone;
  });
  const auto is_expected = [&](AgentId peer) {
    return !mesh_.status_of(peer).is_late && !mesh_.status_of(peer).is_stuck();
  };
  if (std::ranges::any_of(round_->missed, is_expected)) return;
  // Those are leaving too, and may have ended by the time that an author calls.
  std::erase_if(round_->missed, [&](AgentId peer) { return mesh_.is_released(peer); });
  const FarewellReceipt receipt{std::move(round_->missed)};
  const wire::Bytes bytes = own_message(receipt);
  for (const AgentId author : round_->authors) {
    if (author == mesh_.self().id) hear(author, receipt);
    mesh_.send(author, bytes, now);
  }
  round_.reset();
}

/// One that is leaving too needs to know only who has left. At the end of a job, that is nearly
/// all.
void FarewellRelay::tell(const std::vector<AgentId>& peers, const std::vector<AgentId>& authors,
                         Time now) {
  Farewells in_full;
  for (const AgentId author : authors) in_full.words.push_back(words_.at(author));
  const wire::Bytes for_stayers = own_message(std::move(in_full));
  const wire::Bytes for_leavers = own_message(Farewells{.others = authors});
  for (const AgentId peer : peers)
    mesh_.send(peer, words_.contains(peer) ? for_leavers : for_stayers, now);
}

}  // namespace relay
