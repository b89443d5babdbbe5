// The sum of the processes' accounts. Each is added as it arrives and then dropped, so the memory
// is one row for each process and a matrix of bounded size. Only a summary that does not reach back
// to the launch keeps them, to add them anew once it learns of earlier members. No I/O.
#pragma once

#include <map>
#include <span>
#include <string>
#include <utility>

#include "insight/account.hpp"

namespace relay::insight {

class Summary {
 public:
  /// A larger job has several nodes to a place.
  static constexpr int max_places = 256;
  static constexpr std::size_t max_absences = 64;

  /// A process that was ever a member.
  struct Row {
    Member member;
    int node = 0;
    bool has_reported = false;
    Slice total;
    /// For how long the others' queues to it were full, summed over those queues.
    Microseconds held_up_others = 0;
  };

  explicit Summary(const Roster& first);

  /// Takes in those members that are new.
  void admit(const Roster& roster);
  /// Puts those members before its own, if they go back further.
  void reach_back(const PastMembers& past);
  /// Ignores one that is malformed, a stranger's, or a process's second.
  void add(const Account& account);
  /// Of those of one generation, the earliest counts. But a verdict has the last word over a guess.
  void add_incident(const Incident& incident);
  /// For the writer's own verdict, which that of another side of a cut must not displace.
  void insist_on(const Incident& incident);
  bool has_account_of(const Member& member) const;

  bool reaches_launch() const { return since_ == 0; }
  PastMembers past_members() const;
  /// In the order of admission.
  const std::vector<Row>& rows() const { return rows_; }
  std::size_t reported() const { return reported_; }
  int node_count() const { return static_cast<int>(nodes_.size()); }
  const Timeline& timeline() const { return timeline_; }
  const std::vector<Absence>& absences() const { return absences_; }
  const std::map<int, Incident>& incidents() const { return incidents_; }

  // Traffic is counted between places: nodes, or ranks in a job that began on one node.

  bool are_places_ranks() const { return are_places_ranks_; }
  /// How many nodes, or ranks, make one place.
  int place_width() const { return place_width_; }
  int place_of(const Row& row) const;
  std::uint64_t bytes_between(int from_place, int to_place) const;

 private:
  Summary(int since, int launch_size, std::span<const Member> first);

  void admit(const Member& member);
  void add_flows(const Row& sender, const std::vector<Flow>& flows);

  /// The first generation that it knows.
  int since_ = 0;
  int first_size_ = 0;
  int launch_size_ = 0;
  /// Those that it has counted, unless it reaches the launch.
  std::vector<Account> kept_;

  std::vector<Row> rows_;
  std::map<std::uint64_t, std::size_t> row_of_incarnation_;
  /// The latest process to have had that rank.
  std::map<Rank, std::size_t> row_of_launch_rank_;
  /// Numbers, by node key.
  std::map<std::uint64_t, int> nodes_;
  std::size_t reported_ = 0;

  bool are_places_ranks_ = false;
  int place_width_ = 1;
  std::map<std::pair<int, int>, std::uint64_t> traffic_;
  Timeline timeline_;
  std::vector<Absence> absences_;
  /// By generation.
  std::map<int, Incident> incidents_;
};

}  // namespace relay::insight
