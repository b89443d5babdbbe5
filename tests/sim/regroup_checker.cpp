#include "regroup_checker.hpp"

#include <algorithm>
#include <set>

#include "agent.hpp"
#include "bridge_checker.hpp"
#include "process.hpp"

namespace relay::sim {
namespace {

/// An applicant that has waited this long on a sound network is known to all.
constexpr Duration time_to_apply = 1s;
/// For a running agent to act on its last process's leaving.
constexpr Duration time_to_say_farewell = 500ms;

bool was_evicted_by(const AgentBody& agent, Time time) {
  return std::ranges::any_of(agent.evictions,
                             [&](const auto& order) { return order.second <= time; });
}

class RegroupChecker {
 public:
  RegroupChecker(Population& population, const Cohort& cohort, const Troubles& troubles)
      : population_(population), stage_(population.stage), cohort_(cohort), troubles_(troubles) {}

  void check() {
    for (const Cohort& next : population_.cohorts) {
      if (next.roster.previous_id != cohort_.roster.id) continue;
      check_seats(next.roster);
      check_survivors(next);
      check_lists(next.roster);
      check_applicants(next);
      check_awaited(next);
      if (!stage_.scenario.allows_minority) check_quorum(next);
      for (const Cohort* const rival : successors_) check_rivals(*rival, next);
      successors_.push_back(&next);
    }
    check_removals();
    check_refusals();
    check_vacated_nodes();
    check_job_goes_on();
  }

 private:
  /// With state, a host that returns gets its ranks although spares have taken its seats.
  int count_returners(const Roster& roster) const {
    if (!stage_.scenario.keeps_state) return 0;
    return static_cast<int>(std::ranges::count_if(roster.members, [&](const Member& member) {
      const auto was_out = [&](const Cohort& cohort) {
        return cohort.roster.generation < roster.generation &&
               std::ranges::count(cohort.roster.members, member.agent, &Member::agent) == 0;
      };
      return member.launch_rank < roster.launch_size &&
             std::ranges::any_of(population_.cohorts, was_out);
    }));
  }

  /// How many new hosts leave those that have done some work a quorum. One always may get in.
  int room_for_new_hosts(const Member& applicant, const Cohort& next) const {
    const RankSet taken = cohort_.ranks_of(next.roster.members);
    std::set<AgentId> holders;
    std::set<AgentId> untried;
    for (const Rank rank : taken.ranks()) {
      const AgentId agent = cohort_.roster.members[rank].agent;
      const bool has_worked =
          cohort_.proven.contains(agent) || cohort_.records[rank].has_committed();
      (has_worked ? holders : untried).insert(agent);
    }
    std::erase_if(untried, [&](AgentId agent) { return holders.contains(agent); });
    // They count on the tie only if they had it already, and the applicant would not take it.
    const Member lowest = voters_of(next.roster).front();
    const auto goes_on = [&](const AgentRecord& agent) {
      return agent.ranks - taken != agent.ranks;
    };
    const Rank rank = cohort_.roster.rank_of(lowest.incarnation);
    const bool wins_a_tie = rank != Roster::newcomer && holders.contains(lowest.agent) &&
                            std::ranges::find_if(cohort_.agents, goes_on)->ranks.contains(rank) &&
                            lowest.launch_rank < applicant.launch_rank;
    return std::max<int>(std::ssize(holders) - (wins_a_tie ? 0 : 1), 1) - std::ssize(untried);
  }

  /// Only for want of room, or after regroups in vain. Without state, a regroup that waits for
  /// replacements takes them all.
  bool may_keep_out(const Member& applicant, const Cohort& next) const {
    const Scenario& scenario = stage_.scenario;
    if (!scenario.keeps_state && scenario.replacement_wait() > 0s &&
        !next.roster.is_added(applicant))
      return false;
    const auto has_committed = [&](Rank rank) { return cohort_.records[rank].has_committed(); };
    if (scenario.keeps_state
            ? std::ranges::none_of(cohort_.ranks_of(next.roster.members).ranks(), has_committed)
            : next.has_had_too_many_failures())
      return true;
    const auto admitted = std::ranges::count_if(next.agents, [&](const AgentRecord& agent) {
      return std::ranges::count(cohort_.agents, agent.body, &AgentRecord::body) == 0;
    });
    // Heirs come one at a time, if none but leavers are left.
    const bool is_for_heirs = scenario.keeps_state && next.roster.begins_with_hand_over;
    return admitted >= room_for_new_hosts(applicant, next) || (is_for_heirs && admitted > 0);
  }

  int most_seats() const {
    return stage_.scenario.size() + (stage_.scenario.adds_the_spares ? stage_.scenario.spares : 0);
  }

  /// Ranks are dense and mapped from the old ones, and the job does not outgrow its launch.
  void check_seats(const Roster& roster) {
    // Heirs get the leavers' seats, but only if no member stays.
    int leavers = 0;
    int newcomers = 0;
    for (Rank rank = 0; rank < roster.size(); ++rank) {
      const Body& body =
          population_.processes[process_of(roster.members[rank].incarnation)]->body();
      const bool is_new = roster.previous_ranks[rank] == Roster::newcomer;
      newcomers += is_new ? 1 : 0;
      leavers += !is_new && body.agent.has_notice ? 1 : 0;
    }
    const bool may_share_seats = newcomers == 0 || leavers + newcomers == roster.size();
    // They get those that an interim holds for the lost as well.
    const bool has_heirs = may_share_seats && leavers > 0 && newcomers > 0;
    const int seats =
        has_heirs ? newcomers : roster.shown().size() - (may_share_seats ? leavers : 0);
    if (seats > most_seats() + count_returners(roster.shown()))
      stage_.report("regroup", "the job has outgrown its launch");
    std::map<std::uint64_t, Rank> old_ranks;
    for (const Member& member : cohort_.roster.members) {
      old_ranks.emplace(member.incarnation,
                        cohort_.roster.shown_rank(static_cast<Rank>(old_ranks.size())));
    }
    for (Rank rank = 0; rank < roster.size(); ++rank) {
      const Member& member = roster.members[rank];
      if (rank > 0 && roster.members[rank - 1].launch_rank >= member.launch_rank) {
        stage_.report("regroup", "rank {} repeats a launch rank or is out of order", rank);
      }
      const auto old = old_ranks.find(member.incarnation);
      if (roster.previous_ranks[rank] !=
          (old == old_ranks.end() ? Roster::newcomer : old->second)) {
        stage_.report("regroup", "rank {} is mapped from the wrong old rank", rank);
      }
      if (old == old_ranks.end() && process_of(member.incarnation) < roster.launch_size) {
        stage_.report("regroup", "process {} came back without a restart",
                      process_of(member.incarnation));
      }
    }
  }

  /// Nobody healthy is left behind, and nobody is taken along who had not asked, or was named.
  void check_survivors(const Cohort& next) {
    const RankSet taken = cohort_.ranks_of(next.roster.members);
    for (Rank rank = 0; rank < cohort_.roster.size(); ++rank) {
      const MemberRecord& record = cohort_.records[rank];
      const int id = record.body->id;
      if (!taken.contains(rank)) {
        if (troubles_.may_name(rank, next.founded_at)) continue;
        return stage_.report("Accuracy", "process {} is healthy but was left behind", id);
      }
      // One that has just gone is lost to the next generation.
      if (record.asked_to_regroup_at > next.founded_at) {
        return stage_.report("regroup", "the regroup did not wait for process {}", id);
      }
      if (record.verdict->lost.contains(rank)) {
        return stage_.report("regroup", "process {} was told that it is lost, and went on", id);
      }
    }
  }

  /// Whoever is dropped, unless it called leave(), is named once to each that goes on.
  void check_lists(const Roster& next) {
    RankSet unnamed;
    for (Rank rank = 0; rank < cohort_.roster.size(); ++rank) {
      if (!cohort_.records[rank].has_called_leave) unnamed.insert(rank);
    }
    const RankSet taken = cohort_.ranks_of(next.members);
    const RankSet in_interim = next.interim ? cohort_.ranks_of(next.interim->members) : RankSet{};
    unnamed = unnamed - taken - in_interim;
    for (const Rank rank : taken.ranks()) {
      const MemberRecord& record = cohort_.records[rank];
      if (!record.verdict) continue;
      if (!record.verdict->lost.includes(unnamed))
        return stage_.report("P4", "process {} is told of a loss in no list", record.body->id);
      if (in_interim - record.verdict->lost != in_interim)
        return stage_.report("P4", "process {} is told of a loss twice", record.body->id);
    }
  }

  /// No seat stays empty while a spare or a replacement could have had it.
  void check_applicants(const Cohort& next) {
    const Roster shown = next.roster.shown();
    const bool is_bridged = stage_.scenario.has_a_third_for_each_path;
    if (shown.size() >= most_seats() || (!stage_.paths.cuts().empty() && !is_bridged)) return;
    const Duration time_to_get_in = time_to_apply + (is_bridged ? delay_of_a_detour : 0s);
    const auto was_paused = [](const auto& agent) {
      return !agent->body().thread.pauses().empty();
    };
    if (std::ranges::any_of(population_.agents, was_paused)) return;
    for (const auto& process : population_.processes) {
      const Body& body = process->body();
      const bool is_waiting =
          body.id >= next.roster.launch_size && body.gone_at > next.founded_at &&
          body.started_at + time_to_get_in + 10 * stage_.scenario.round_trip < next.founded_at &&
          body.agent.ended_at > next.founded_at && !body.agent.has_notice &&
          !was_evicted_by(body.agent, next.founded_at) && !stage_.scenario.pause_limit &&
          cohort_.unmade_links.empty();
      if (!is_waiting || std::ranges::count(shown.members, process->member().launch_rank,
                                            &Member::launch_rank) > 0) {
        continue;
      }
      const auto was_member = [&](const Cohort& cohort) {
        return cohort.roster.rank_of(process->member().incarnation) != Roster::newcomer &&
               cohort.founded_at < next.founded_at;
      };
      if (std::ranges::any_of(population_.cohorts, was_member)) continue;
      if (std::ranges::count(cohort_.agents, &body.agent, &AgentRecord::body) == 0 &&
          may_keep_out(process->member(), next))
        continue;
      return stage_.report("regroup", "process {} applied in time, and was not admitted", body.id);
    }
  }

  /// Their nodes vote on the roster's word, so each must be a true applicant, for a seat of its
  /// own.
  void check_awaited(const Cohort& next) {
    if (!next.roster.interim) return;
    const Interim& interim = *next.roster.interim;
    if (std::ssize(interim.awaited) > interim.seats.count())
      stage_.report("regroup", "an interim awaits more applicants than it holds seats");
    std::set<Rank> launch_ranks;
    for (const Member& member : next.roster.members) launch_ranks.insert(member.launch_rank);
    for (const Member& member : interim.awaited) {
      const auto was_member = [&](const Cohort& cohort) {
        return cohort.roster.rank_of(member.incarnation) != Roster::newcomer;
      };
      if (!launch_ranks.insert(member.launch_rank).second || was_member(cohort_) ||
          was_member(next))
        stage_.report("regroup", "an interim awaits launch rank {} in vain", member.launch_rank);
    }
  }

  /// Evictions and early drops, all together, leave a quorum and stay within the commits' copies.
  /// A crash from before the alarm counts, whether or not any agent has told of it.
  void check_removals() {
    if (!cohort_.decision || cohort_.decision->removed.empty()) return;
    AgentSet rest;
    AgentSet left;
    for (int agent = 0; agent < std::ssize(cohort_.agents); ++agent) {
      if (!cohort_.decision->named.contains(agent)) {
        rest.insert(agent);
      } else if (cohort_.agents[agent].body->left_at != never) {
        left.insert(agent);
      }
    }
    if (!troubles_.is_quorum(rest, left - cohort_.decision->removed))
      stage_.report("Chosen losses", "removals have cost the quorum");

    int processes = 0;
    std::set<std::uint64_t> nodes;
    for (Rank rank = 0; rank < cohort_.roster.size(); ++rank) {
      const Body& body = cohort_.body_of(rank);
      const bool had_crashed = body.has_crashed && body.ended_at < troubles_.first_alarm();
      if (!had_crashed && !cohort_.decision->verdict.lost.contains(rank)) continue;
      ++processes;
      nodes.insert(cohort_.roster.members[rank].node_key);
    }
    if (std::ssize(nodes) > stage_.scenario.spare_nodes)
      stage_.report("Chosen losses", "removals have cost {} processes on {} nodes", processes,
                    nodes.size());
  }

  /// Those that the decided ruling has taken out of the quorum.
  AgentSet named() const {
    if (cohort_.decision) return cohort_.decision->named;
    // Its proposer may have had nobody left to announce it to.
    for (const auto& [ballot, acceptance] : cohort_.acceptances) {
      AgentSet voters;
      for (int agent = 0; agent < std::ssize(cohort_.agents); ++agent) {
        if (acceptance.agent_ids.contains(cohort_.agents[agent].body->id)) voters.insert(agent);
      }
      if (troubles_.is_quorum(voters, {})) return acceptance.named;
    }
    return {};
  }

  /// Each vote takes an agent that lived to see a request, and could then reach one that goes on,
  /// directly or by a third.
  void check_quorum(const Cohort& next) {
    Time first_request = std::ranges::min(cohort_.records, {}, &MemberRecord::asked_to_regroup_at)
                             .asked_to_regroup_at;
    if (cohort_.roster.interim) {
      // Agents ask for their applicants, but only once every member may be lost.
      Time last_loss = cohort_.founded_at;
      for (Rank rank = 0; rank < cohort_.roster.size(); ++rank)
        last_loss = std::max(last_loss, troubles_.nameable_from(rank));
      first_request = std::min(first_request, last_loss);
    }
    const auto has_path = [&](const AgentBody& from, const AgentBody& to) {
      return stage_.paths.opens_at(from.host, to.host, first_request) <= next.founded_at;
    };
    AgentSet voters;
    AgentSet left;
    for (int agent = 0; agent < std::ssize(cohort_.agents); ++agent) {
      const AgentBody& body = *cohort_.agents[agent].body;
      const auto could_reach = [&](const AgentRecord& other) {
        const auto bridges = [&](const AgentBody* third) {
          return stage_.scenario.has_detours() && third->ended_at >= first_request &&
                 has_path(body, *third) && has_path(*third, *other.body);
        };
        return has_path(body, *other.body) || std::ranges::any_of(cohort_.bridges, bridges) ||
               std::ranges::any_of(cohort_.agents, bridges, &AgentRecord::body);
      };
      if (body.left_at <= next.founded_at) left.insert(agent);
      if (body.ended_at >= first_request && std::ranges::any_of(next.agents, could_reach)) {
        voters.insert(agent);
      }
    }
    // Those that left may have voted first.
    if (troubles_.is_quorum(voters, (left - voters) | named()) ||
        troubles_.is_quorum(voters, left | named()))
      return;
    stage_.report("Quorum", "generation {:x} was formed by a minority", next.roster.id);
  }

  /// Even allow_minority splits a job only where there is cause to name a node.
  void check_rivals(const Cohort& one, const Cohort& other) {
    if (stage_.scenario.allows_minority && !doubtful_agents(other.founded_at).empty()) return;
    stage_.report("Quorum", "generations {:x} and {:x} both follow {:x}", one.roster.id,
                  other.roster.id, cohort_.roster.id);
  }

  /// A process is refused only if it may be named, or those that may not are no quorum.
  void check_refusals() {
    for (Rank rank = 0; rank < cohort_.roster.size(); ++rank) {
      const MemberRecord& record = cohort_.records[rank];
      const Time time = record.refused_at;
      if (time == never || record.body->agent.had_died_by(time) ||
          troubles_.is_unfit(*record.body, time)) {
        continue;
      }
      AgentSet out = doubtful_agents(time);
      if (const Cut* const cut = troubles_.sole_cut(time); cut != nullptr && is_partition(*cut)) {
        out = dead_or_across(*cut, record.body->host, time);
      }
      if (out.contains(record.agent)) continue;
      if (!stage_.scenario.allows_minority && !is_quorum_without(out, record)) continue;
      return stage_.report("Quorum", "process {} was refused, but not in a minority",
                           record.body->id);
    }
  }

  /// A node whose processes have all left in good order gives up its vote, however long they run
  /// on.
  void check_vacated_nodes() {
    for (const AgentRecord& agent : cohort_.agents) {
      const std::optional<Time> vacated = vacated_at(agent);
      if (!vacated) continue;
      const Time due = *vacated + time_to_say_farewell;
      if (std::min(agent.body->left_at, agent.body->ended_at) <= due ||
          agent.body->thread.was_paused_in({*vacated, due}) ||
          may_be_needed_as_a_bridge(stage_, cohort_, *agent.body, {*vacated, due}))
        continue;
      return stage_.report("Quorum",
                           "agent {} keeps its vote, although all its processes have left",
                           agent.body->id);
    }
  }

  /// Nothing if any of its processes crashed, was refused or named, or went on to another
  /// generation.
  std::optional<Time> vacated_at(const AgentRecord& agent) const {
    if (agent.ranks.empty()) return std::nullopt;
    Time last{};
    for (const auto& process : population_.processes) {
      const Body& body = process->body();
      if (&body.agent != agent.body) continue;
      if (body.has_crashed || body.is_alive()) return std::nullopt;
      // It may be a spare, and have been named in a later generation.
      if (troubles_.is_unfit(body, body.ended_at)) return std::nullopt;
      last = std::max(last, body.ended_at);
    }
    for (const Rank rank : agent.ranks.ranks()) {
      const MemberRecord& record = cohort_.records[rank];
      if (record.entered_at == never || record.asked_to_regroup_at != never ||
          troubles_.may_name_agent(record.agent, last) || troubles_.is_unfit(*record.body, last))
        return std::nullopt;
    }
    return last;
  }

  /// Its agent was there to vote, and nothing but a cut could have it named.
  bool was_refused_in_health(const MemberRecord& record) const {
    const AgentBody& agent = record.body->agent;
    const Time time = record.refused_at;
    return time != never && !agent.had_died_by(time) && !was_evicted_by(agent, time) &&
           !troubles_.has_passed_pause_limit(agent.thread, time) &&
           !troubles_.is_unfit(*record.body, time);
  }

  /// However one cut heals, it does not end a job of which a majority could always reach each
  /// other. Those that reach both sides count with either, unless the other side failed too.
  void check_job_goes_on() {
    const std::span<const Cut> cuts = stage_.paths.cuts();
    if (cuts.size() != 1 || !cohort_.unmade_links.empty()) return;
    std::map<int, AgentSet> refused;
    std::map<int, AgentSet> all;
    for (const MemberRecord& record : cohort_.records) {
      const int side = cuts.front().side_of_host[record.body->host];
      all[side].insert(record.agent);
      if (was_refused_in_health(record)) refused[side].insert(record.agent);
    }
    for (const int side : {1, -1}) {
      const AgentSet company = refused[-side] == all[-side] ? refused[0] : AgentSet{};
      if (!troubles_.is_quorum(refused[side] | company, {})) continue;
      return stage_.report("Quorum", "a majority was refused, although it was never parted");
    }
  }

  static bool is_partition(const Cut& cut) {
    return std::ranges::count(cut.side_of_host, 0) == 0 && !cut.is_one_way;
  }

  AgentSet doubtful_agents(Time time) const {
    AgentSet agents;
    for (int agent = 0; agent < std::ssize(cohort_.agents); ++agent) {
      if (troubles_.may_name_agent(agent, time)) agents.insert(agent);
    }
    return agents;
  }

  AgentSet dead_or_across(const Cut& cut, int host, Time time) const {
    AgentSet agents;
    for (int agent = 0; agent < std::ssize(cohort_.agents); ++agent) {
      const AgentBody& body = *cohort_.agents[agent].body;
      if (body.had_died_by(time) || was_evicted_by(body, time) || cut.separates(host, body.host))
        agents.insert(agent);
    }
    return agents;
  }

  /// A cut that had timed out by then parted it from that host, from its farewell to its end.
  bool has_left_unheard(const AgentBody& leaver, int host) const {
    return std::ranges::any_of(stage_.paths.cuts(), [&](const Cut& cut) {
      return cut.stops_connections() && cut.start + harmless_cut() < leaver.left_at &&
             cut.is_in_the_way(leaver.host, host, leaver.ended_at) &&
             cut.fate_of(leaver.host, leaver.host, /*is_call=*/false) != Fate::passes;
    });
  }

  /// The death of processes never costs a vote, so an agent counts as gone only if it had to go.
  bool is_quorum_without(const AgentSet& out, const MemberRecord& refused) const {
    const Time time = refused.refused_at;
    AgentSet voters;
    AgentSet left;
    for (int agent = 0; agent < std::ssize(cohort_.agents); ++agent) {
      if (out.contains(agent)) continue;
      const AgentBody& body = *cohort_.agents[agent].body;
      if (body.left_at > time) {
        voters.insert(agent);
      } else if (!has_left_unheard(body, refused.body->host)) {
        left.insert(agent);
      }
    }
    if (cohort_.announcers.contains(refused.body->agent.id) &&
        cohort_.announcers.at(refused.body->agent.id) <= refused.told_at)
      left.merge(named());
    return troubles_.is_quorum(voters, left);
  }

  Population& population_;
  Stage& stage_;
  const Cohort& cohort_;
  const Troubles& troubles_;
  std::vector<const Cohort*> successors_;
};

}  // namespace

void check_regroups(Population& population, const Cohort& cohort, const Troubles& troubles) {
  RegroupChecker{population, cohort, troubles}.check();
}

}  // namespace relay::sim
