#include "check/history.hpp"

#include <algorithm>
#include <sstream>
#include <stdexcept>

namespace chaos {
namespace {

const Lineup* lineup_of(const Generation& generation) {
  return &generation.lineup;
}

}  // namespace

History::History(std::vector<Record> records, std::istream& fault_log, Seconds clock_skew)
    : clock_skew_(clock_skew) {
  if (records.empty()) throw std::runtime_error("found no records (.events files) to check");
  for (Record& record : records) {
    launch_ranks_.insert(record.launch_rank);
    for (const Stint& stint : record.stints) lineups_.insert(stint.lineup.get());
    processes_.push_back({std::move(record)});
  }
  for (const Lineup* const lineup : lineups_) {
    for (const Rank rank : lineup->launch_ranks) launch_ranks_.insert(rank);
  }
  for (const Fault& fault : read_faults(fault_log)) apply(fault);
  find_generations();
}

const Generation& History::generation_of(const Stint& stint) const {
  return *std::ranges::find(generations_, stint.lineup.get(), lineup_of);
}

std::vector<Fault> History::read_faults(std::istream& fault_log) const {
  RanksByHost hosts;
  std::stringstream own_faults;
  for (const Process& process : processes_) {
    for (const std::string& line : process.own_faults) own_faults << line << '\n';
  }
  for (const Lineup* const lineup : lineups_) {
    for (std::size_t rank = 0; rank < lineup->hosts.size(); ++rank) {
      hosts[lineup->hosts[rank]].insert(lineup->launch_ranks[rank]);
    }
  }
  std::vector<Fault> faults = parse_fault_log(fault_log, hosts);
  std::ranges::move(parse_fault_log(own_faults, hosts), std::back_inserter(faults));
  std::ranges::stable_sort(faults, {}, &Fault::earliest);
  return faults;
}

void History::apply(const Fault& fault) {
  using enum Fault::Kind;
  const Window when{fault.earliest - clock_skew_, fault.latest + clock_skew_};
  if (fault.kind == heal) return this->heal(when);
  if (fault.kind == breakage) return breakages_.push_back({.start = when});
  struck_ = struck_ | fault.who | fault.others;
  if (fault.kind == cut || fault.kind == mute) return add_cut(fault, when);

  for (const Rank rank : fault.who) {
    if (fault.kind == destroy) destructions_.emplace(rank, when);
    strike_agent(fault.kind, rank, when);
    Process* const process = process_running_at(rank, when);
    if (process == nullptr) continue;
    if (fault.kind == kill || fault.kind == destroy) process->killed = when;
    if (fault.kind == stop) process->pauses.push_back({.start = when});
    if (fault.kind == resume && !process->pauses.empty()) process->pauses.back().end = when;
  }
}

void History::strike_agent(Fault::Kind kind, Rank launch_rank, const Window& when) {
  using enum Fault::Kind;
  std::vector<Spell>& pauses = agent_pauses_[launch_rank];
  const bool is_paused = !pauses.empty() && pauses.back().end.latest == never;
  if (is_paused && (kind == resume_agent || kind == kill_agent)) pauses.back().end = when;
  if (!is_paused && kind == stop_agent) pauses.push_back({.start = when});
  if (kind == kill_agent) agent_deaths_.emplace(launch_rank, when);
}

void History::add_cut(const Fault& fault, const Window& when) {
  Seconds silent_since = when.earliest;
  for (const Cut& earlier : cuts_) {
    if (when.earliest >= earlier.end.latest + timeout() / 4) continue;
    silent_since = std::min(silent_since, earlier.silent_since);
  }
  cuts_.push_back({{.start = when},
                   fault.who,
                   fault.others.empty() ? launch_ranks_ - fault.who : fault.others,
                   fault.kind == Fault::Kind::cut,
                   silent_since});
}

void History::heal(const Window& when) {
  const auto end = [&](Spell& spell) {
    if (spell.end.latest == never) spell.end = when;
  };
  std::ranges::for_each(cuts_, end);
  std::ranges::for_each(breakages_, end);
}

/// A replacement may start within the window of the kill, so the oldest that fits is the one.
Process* History::process_running_at(Rank launch_rank, const Window& when) {
  for (Process& process : processes_) {
    const bool has_ended = process.killed.latest != never || process.left_at < when.earliest;
    if (process.launch_rank == launch_rank && process.started_at <= when.latest && !has_ended) {
      return &process;
    }
  }
  return nullptr;
}

void History::find_generations() {
  for (const Process& process : processes_) {
    for (const Stint& stint : process.stints) {
      auto generation = std::ranges::find(generations_, stint.lineup.get(), lineup_of);
      if (generation == generations_.end()) {
        generation = generations_.insert(generation, {.lineup = *stint.lineup});
        for (const Rank rank : stint.lineup->launch_ranks) generation->members.push_back({rank});
      }
      Member& member = generation->members[stint.rank];
      if (member.stint != nullptr) {
        throw std::runtime_error("two records are of the same member. Check one job at a time");
      }
      member.process = &process;
      member.stint = &stint;
      generation->formed_at = std::min(generation->formed_at, stint.joined_at);
    }
  }
  generations_.sort([](const auto& one, const auto& other) { return one.lineup < other.lineup; });

  for (Generation& generation : generations_) {
    for (Member& member : generation.members) {
      if (member.process == nullptr) find_absentee(generation, member);
      find_faults_of_node(member);
    }
  }
}

/// What struck before its process started befell an earlier host or agent.
void History::find_faults_of_node(Member& member) const {
  const Seconds started_at = member.process != nullptr ? member.process->started_at : 0;
  const auto first_of = [&](const std::multimap<Rank, Window>& blows) {
    const auto [first, last] = blows.equal_range(member.launch_rank);
    const auto blow = std::find_if(
        first, last, [&](const auto& entry) { return entry.second.latest >= started_at; });
    return blow != last ? blow->second : Window{};
  };
  member.destroyed = first_of(destructions_);
  member.agent_killed = first_of(agent_deaths_);
  if (const auto pauses = agent_pauses_.find(member.launch_rank); pauses != agent_pauses_.end()) {
    member.agent_pauses = pauses->second;
  }
}

/// For a member that never recorded joining. A veteran is the process that was in the generation
/// before, and a newcomer the oldest that was in none.
void History::find_absentee(const Generation& generation, Member& member) const {
  const auto rank = static_cast<Rank>(&member - generation.members.data());
  const bool is_newcomer = generation.lineup.is_newcomer(rank);
  const auto is_earlier = [&](const Stint& stint) {
    return stint.lineup->generation < generation.lineup.generation;
  };
  for (const Process& process : processes_) {
    if (process.launch_rank != member.launch_rank) continue;
    if (std::ranges::any_of(process.stints, is_earlier) == is_newcomer) continue;
    member.process = &process;
    if (is_newcomer) return;
  }
}

}  // namespace chaos
