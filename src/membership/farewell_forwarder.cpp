#include "membership/farewell_forwarder.hpp"

#include <algorithm>
#include <utility>

namespace relay {
namespace {

/// The other leaver may be paused, or have given up and still have notice.
constexpr Duration longest_wait = 20s;
/// Any that has a farewell serves the others as a third.
constexpr int most_receivers = 8;

}  // namespace

void FarewellForwarder::close_generation() {
  const Findings& known = context_.membership->known();
  const Electorate& electorate = context_.electorate();
  asked_to_hand_over_.clear();
  for (const int agent : electorate.everyone().ranks()) {
    if (known.report_of(agent).news.is_only_of_leavers())
      asked_to_hand_over_.insert(electorate.id_of(agent));
  }
}

AgentSet FarewellForwarder::leavers() const {
  const Findings& known = context_.membership->known();
  AgentSet agents;
  for (const int agent : context_.electorate().everyone().ranks()) {
    if (known.report_of(agent).has_notice ||
        asked_to_hand_over_.contains(context_.electorate().id_of(agent)))
      agents.insert(agent);
  }
  return agents;
}

void FarewellForwarder::begin(Farewell& own, Time now) {
  if (!context_.membership || own.is_out || own.report.withdrawn.empty()) return;
  const Findings& known = context_.membership->known();
  const Electorate& electorate = context_.electorate();
  AgentSet others = leavers();
  if (!others.contains(known.self)) return;
  const AgentSet staying = electorate.everyone() - others - known.left - known.gone;
  others.erase(known.self);
  if (staying.empty()) return;
  context_.mesh.insist_on_farewell();

  AgentSet self;
  self.insert(known.self);
  const auto has_dead_path = [&](int leaver) {
    return known.carried.contains(leaver) &&
           known.carried.at(leaver) - staying != known.carried.at(leaver);
  };
  if (!electorate.is_quorum(staying, self) || std::ranges::any_of(others.ranks(), has_dead_path))
    own.stays_for = others;
  const wire::Bytes farewell = context_.lineage.encode(own);
  for (const int agent : others.ranks())
    context_.mesh.send_to_the_gone(electorate.id_of(agent), farewell, now);
  if (own.stays_for.empty()) return;
  for (const int agent : others.ranks()) awaited_.insert(electorate.id_of(agent));
  choose_receivers(staying);
  given_up_at_ = now + longest_wait;
  step(now);
}

void FarewellForwarder::choose_receivers(const AgentSet& staying) {
  const std::vector<int> agents = staying.ranks();
  const int count = static_cast<int>(agents.size());
  // Each leaver begins at a place of its own, which spreads the load.
  for (int place = 0; place < std::min(count, most_receivers); ++place) {
    const int agent = agents[(context_.membership->self() + place) % count];
    receivers_.push_back(context_.electorate().id_of(agent));
  }
}

void FarewellForwarder::hear(const PeerMessage& message) {
  if (std::holds_alternative<ThirdNotNeeded>(message.body)) awaited_.clear();
}

void FarewellForwarder::step(Time now) {
  const auto is_absent = [&](AgentId peer) { return context_.mesh.status_of(peer).is_absent(); };
  std::erase_if(awaited_, [&](AgentId leaver) {
    const wire::Bytes* const bytes = context_.mesh.farewell_of(leaver);
    if (bytes == nullptr) return is_absent(leaver);
    // A receiver would take the sender of a later generation's farewell for dead in its own.
    const auto farewell = wire::decode<PeerMessage>(*bytes);
    if (farewell && farewell->roster_id == context_.roster().id) {
      forwarded_.push_back(leaver);
      for (const AgentId receiver : receivers_) forward(leaver, receiver, now);
    }
    return true;
  });
  if (now >= given_up_at_ || std::ranges::all_of(receivers_, is_absent)) awaited_.clear();
}

void FarewellForwarder::repeat_to(AgentId peer, Time now) {
  if (std::ranges::count(receivers_, peer) == 0) return;
  for (const AgentId leaver : forwarded_) forward(leaver, peer, now);
}

void FarewellForwarder::forward(AgentId leaver, AgentId receiver, Time now) {
  if (const wire::Bytes* const farewell = context_.mesh.farewell_of(leaver))
    context_.lineage.send(receiver, ForwardedFarewell{leaver, *farewell}, now);
}

}  // namespace relay
