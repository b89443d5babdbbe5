// The records and the fault log, joined up: who was in each generation, and what befell them when.
#pragma once

#include <istream>
#include <list>
#include <set>
#include <vector>

#include "check/fault_log.hpp"
#include "record/record.hpp"

namespace chaos {

/// A moment that is only known to lie between two times.
struct Window {
  Seconds earliest = never;
  Seconds latest = never;
};

/// Something that began, and may have ended.
struct Spell {
  Window start;
  Window end;

  /// The longest that it can have lasted, by that time.
  Seconds longest_by(Seconds time) const { return std::min(time, end.latest) - start.earliest; }
};

struct Cut : Spell {
  /// Launch ranks.
  Ranks one_side;
  Ranks other_side;
  bool is_two_way = true;
  /// Its start, or that of the cuts which it followed too soon for an answer to get through.
  Seconds silent_since = 0;

  bool touches(Rank rank) const { return one_side.contains(rank) || other_side.contains(rank); }
  bool separates(Rank one, Rank other) const {
    return (one_side.contains(one) && other_side.contains(other)) ||
           (one_side.contains(other) && other_side.contains(one));
  }
};

struct Process : Record {
  Window killed;
  std::vector<Spell> pauses;
};

struct Member {
  Rank launch_rank = 0;
  /// Null if it left no record.
  const Process* process = nullptr;
  /// Null if it never learned that it was in this generation.
  const Stint* stint = nullptr;
  /// When its host went silent for good.
  Window destroyed;
  /// These may have come after the process itself had died.
  Window agent_killed;
  std::vector<Spell> agent_pauses;

  bool has_gone_on() const { return stint != nullptr && stint != &process->stints.back(); }
};

struct Generation {
  const Lineup& lineup;
  /// By rank.
  std::vector<Member> members;
  /// When the first of them joined it.
  Seconds formed_at = never;

  int size() const { return static_cast<int>(members.size()); }
};

class History {
 public:
  /// `records` are in the order in which they started. Any two clocks agree within `clock_skew`.
  History(std::vector<Record> records, std::istream& fault_log, Seconds clock_skew);
  History(const History&) = delete;

  const std::list<Process>& processes() const { return processes_; }
  /// In the order of their numbers. After a partition, two may have the same.
  const std::list<Generation>& generations() const { return generations_; }
  const Generation& generation_of(const Stint& stint) const;

  const std::vector<Cut>& cuts() const { return cuts_; }
  const std::vector<Spell>& breakages() const { return breakages_; }
  /// Whether any process of that launch rank was struck by a fault that would keep it from joining.
  bool was_struck(Rank launch_rank) const { return struck_.contains(launch_rank); }

  Seconds timeout() const { return processes_.front().timeout; }
  Seconds pause_limit() const { return processes_.front().pause_limit; }
  bool takes_detours() const { return processes_.front().takes_detours; }
  Seconds clock_skew() const { return clock_skew_; }

 private:
  std::vector<Fault> read_faults(std::istream& fault_log) const;
  void apply(const Fault& fault);
  void add_cut(const Fault& fault, const Window& when);
  void heal(const Window& when);
  void strike_agent(Fault::Kind kind, Rank launch_rank, const Window& when);
  Process* process_running_at(Rank launch_rank, const Window& when);
  void find_generations();
  void find_absentee(const Generation& generation, Member& member) const;
  void find_faults_of_node(Member& member) const;

  Seconds clock_skew_;
  std::list<Process> processes_;
  std::set<const Lineup*> lineups_;
  Ranks launch_ranks_;
  std::list<Generation> generations_;
  std::vector<Cut> cuts_;
  std::vector<Spell> breakages_;
  std::multimap<Rank, Window> destructions_;
  std::multimap<Rank, Window> agent_deaths_;
  std::map<Rank, std::vector<Spell>> agent_pauses_;
  Ranks struck_;
};

}  // namespace chaos
