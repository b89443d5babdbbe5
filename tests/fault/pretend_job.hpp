// A job of four that exists only in its records, which a test writes as honestly as it likes.
#pragma once

#include <deque>
#include <filesystem>
#include <map>
#include <string>

#include "check/report.hpp"
#include "record/recorder.hpp"

namespace chaos {

class PretendJob {
 public:
  static constexpr int size = 4;
  static constexpr Seconds timeout = 30;

  /// All have joined, and begun the first epoch. `nodes` are by launch rank.
  explicit PretendJob(std::vector<int> nodes = {0, 1, 2, 3});
  ~PretendJob();

  /// The latest process with that launch rank.
  Recorder& operator[](Rank launch_rank);

  /// Records a push, and returns the item for the test to deliver.
  Item push(Rank sender, Rank target);
  /// Each closes, and calls advance().
  void advance(const Ranks& ranks);
  void tell_done(const Ranks& ranks);
  void tell_failed(const Ranks& ranks, const Ranks& lost,
                   relay::Reason reason = relay::Reason::lost);
  /// `survivors` form that generation, and finish an epoch in it.
  void regroup(const Ranks& survivors, int generation = 1);
  /// `survivors` form generation 1 with seats for everyone, are told of the rest, and form the
  /// next.
  void regroup_by_an_interim(const Ranks& survivors);
  /// They form generation 1 with seats for everyone, and begin an epoch in it.
  void enter_with_seats(const Ranks& survivors);
  /// They form that generation, and begin an epoch in it.
  void enter(const Ranks& launch_ranks, int generation, std::vector<Rank> previous_ranks);
  /// A new process. The first ones have the launcher 0.
  void start(Rank launch_rank, int launcher_pid = 0);
  /// It never joins.
  void start_replacement(Rank launch_rank);

  /// Rank 0 forms generation 1 with replacements for the other three, and begins an epoch in it.
  void replace_all_but_rank_0(bool does_last_join_a_rival = false);

  void lose_record(Rank launch_rank);
  /// Adds a line to the fault log, as of that long ago.
  void log_fault(const std::string& text, Seconds age = 0);

  /// Those ranks leave, and the records are read back and checked.
  Report check_after_leaving(const Ranks& ranks, Seconds clock_skew = 0);

 private:
  Lineup lineup_of(int generation, const Ranks& launch_ranks) const;

  std::vector<int> nodes_;
  std::filesystem::path directory_;
  std::deque<Recorder> recorders_;
  std::map<Rank, Recorder*> latest_;
  std::string fault_log_;
};

}  // namespace chaos
