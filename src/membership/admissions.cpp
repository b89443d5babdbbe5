#include "membership/admissions.hpp"

#include <algorithm>
#include <utility>

namespace relay {
namespace {

/// A request goes to everyone, so changes are gathered for this long.
constexpr Duration request_delay = 50ms;

/// For so long, the job does not stop for an applicant that has failed: 1 s, 4 s, and up to 17 min.
Duration back_off_after(int failures) {
  return 1s * (1 << 2 * std::clamp(failures - 1, 0, 5));
}

}  // namespace

void Admissions::hear(AgentId from, const PeerMessage::Body& message, Time now) {
  const auto* const request = std::get_if<JoinRequest>(&message);
  if (request == nullptr || context_.electorate().number_of(from)) return;
  about_to_ask_.erase(from);
  if (join_requests_.insert_or_assign(from, *request).second) introduce(from, now);
}

void Admissions::repeat_to(AgentId peer, Time now) {
  if (join_requests_.contains(peer)) introduce(peer, now);
  if (!context_.membership && context_.electorate().number_of(peer))
    context_.lineage.send(peer, own_request_, now);
}

void Admissions::pass_on(const Succession& succession, Time now) {
  for (const auto& [outsider, request] : join_requests_)
    context_.lineage.send(outsider, succession, now);
  about_to_ask_.clear();
  for (const Member& applicant : succession.applicants)
    about_to_ask_[applicant.agent].applicants.push_back(applicant);
}

void Admissions::open_generation(Time now) {
  const auto is_in = [&](const auto& entry) {
    return context_.electorate().number_of(entry.first).has_value();
  };
  std::erase_if(join_requests_, is_in);
  std::erase_if(about_to_ask_, is_in);
  own_request_ = {};

  std::map<Rank, BackOff> earlier = std::exchange(back_offs_, {});
  for (const auto& [launch_rank, failures] : context_.roster().probation.records) {
    const BackOff& last = earlier[launch_rank];
    back_offs_[launch_rank] =
        last.failures == failures ? last : BackOff{failures, now + back_off_after(failures)};
  }
}

void Admissions::introduce(AgentId outsider, Time now) {
  OtherApplicants others;
  for (const auto& [id, request] : join_requests_) {
    if (id != outsider) others.agents.push_back(context_.mesh.address_of(id));
  }
  if (!others.agents.empty()) context_.lineage.send(outsider, std::move(others), now);
}

void Admissions::announce_applicants(Time now) {
  back_off_due_ = {};
  const auto has_seat = [&](const Member& member) {
    const auto found = back_offs_.find(member.launch_rank);
    if (found != back_offs_.end() && !back_off_due_.has_come(found->second.until, now))
      return false;
    return context_.roster().has_seat_for(member);
  };
  const auto asks_for_seat = [&](const auto& entry) {
    return std::ranges::any_of(entry.second.applicants, has_seat);
  };
  const bool is_any = std::ranges::any_of(context_.processes.applicants(), has_seat) ||
                      (std::ranges::any_of(join_requests_, asks_for_seat) &&
                       std::ranges::any_of(outsiders().applicants, has_seat));
  for (auto& [incarnation, process] : context_.processes) {
    if (process.is_member()) process.flags().has_applicant = is_any;
  }
}

/// Only those that are connected with all the rest, if only by a third: one that was paused before
/// it could be called would pass for unreachable.
Succession Admissions::outsiders() const {
  Succession admitted;
  if (join_requests_.empty()) return admitted;
  std::vector<AgentId> others;
  for (const int agent : context_.membership->known().staying.ranks()) {
    if (!context_.membership->status_of(agent).is_absent())
      others.push_back(context_.electorate().id_of(agent));
  }
  for (const auto& [id, request] : join_requests_) {
    const auto is_connected = [&, &connected = request.connected](AgentId other) {
      return std::ranges::binary_search(connected, other);
    };
    const PeerStatus& status = context_.mesh.status_of(id);
    if (request.applicants.empty() || status.is_late || status.is_absent() ||
        !std::ranges::all_of(others, is_connected))
      continue;
    others.push_back(id);
    admitted.agents.push_back(context_.mesh.address_of(id));
    std::ranges::copy(request.applicants, std::back_inserter(admitted.applicants));
  }
  return admitted;
}

bool Admissions::is_any_outsider_waiting(bool counts_the_failed, Time now) const {
  const auto counts = [&](const Member& applicant) {
    const auto found = back_offs_.find(applicant.launch_rank);
    return counts_the_failed || found == back_offs_.end() || now >= found->second.until;
  };
  const auto is_waiting = [&](const auto& entry) {
    return std::ranges::any_of(entry.second.applicants, counts);
  };
  return std::ranges::any_of(about_to_ask_, is_waiting) ||
         std::ranges::any_of(join_requests_, is_waiting);
}

std::vector<AgentId> Admissions::drop_absent_outsiders() {
  std::vector<AgentId> dropped;
  const bool is_roster_new =
      std::exchange(tidied_roster_, context_.roster().id) != context_.roster().id;
  for (const AgentId peer : context_.mesh.peers()) {
    if (!context_.mesh.status_of(peer).is_absent() || context_.electorate().number_of(peer))
      continue;
    // One that has gone or timed out may yet be in the next roster.
    const bool is_regrouping =
        context_.membership && context_.membership->own_report().cause && !is_roster_new;
    if (is_regrouping && !context_.mesh.status_of(peer).is_gone) continue;
    if (!context_.mesh.status_of(peer).is_gone || is_roster_new) context_.mesh.forget(peer);
    join_requests_.erase(peer);
    about_to_ask_.erase(peer);
    dropped.push_back(peer);
  }
  return dropped;
}

void Admissions::apply(Time now) {
  JoinRequest request{context_.processes.applicants()};
  if (!request.applicants.empty() && !has_members_left() && !regroups_for_applicants())
    context_.processes.refuse_applicants("no member of the job is left, or none can be reached");
  if (context_.membership) return;
  for (const AgentId peer : context_.mesh.peers()) {
    // The connections of a dead link stand until the kernel gives up.
    const PeerStatus& status = context_.mesh.status_of(peer);
    if (status.is_connected && !status.is_late && !status.is_unreachable())
      request.connected.push_back(peer);
  }
  if (request == own_request_) return void(request_due_ = never);
  request_due_ = std::min(request_due_, now + request_delay);
  if (now < request_due_) return;
  request_due_ = never;
  own_request_ = std::move(request);
  for (const AgentAddress& agent : context_.roster().agents)
    context_.lineage.send(agent.id, own_request_, now);
}

/// If a member has left on purpose, the job may be meant to end.
bool Admissions::regroups_for_applicants() const {
  if (!context_.membership || !context_.roster().interim || has_members_left()) return false;
  const Findings& known = context_.membership->known();
  const auto has_leaver = [](const Report& report) {
    return report.has_quitter || !report.left.empty();
  };
  const bool is_out = context_.membership->minority() || !known.staying.contains(known.self) ||
                      known.own.given_up.contains(known.self) ||
                      (known.told && known.told->named.contains(known.self));
  if (!known.own.cause || is_out || known.is_ending() || has_leaver(known.own) ||
      std::ranges::any_of(known.reports.all(), has_leaver))
    return false;
  return std::ranges::any_of(context_.processes.applicants(), [&](const Member& applicant) {
    return std::ranges::count(context_.roster().interim->awaited, applicant) > 0;
  });
}

bool Admissions::has_members_left() const {
  return std::ranges::any_of(context_.electorate().everyone().ranks(), [&](int agent) {
    if (!context_.membership)
      return !context_.mesh.status_of(context_.electorate().id_of(agent)).is_absent();
    return !context_.membership->status_of(agent).is_absent() &&
           !context_.membership->lost().includes(context_.electorate().ranks_of(agent));
  });
}

}  // namespace relay
