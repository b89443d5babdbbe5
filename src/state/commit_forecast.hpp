// Tells this process's agent when the next commit will come, so that a host with notice can wait
// for it. See journal/2040-leaving-at-a-commit.md.
#pragma once

#include "api/job_access.hpp"
#include "state/store.hpp"

namespace relay::state {

class CommitForecast {
 public:
  CommitForecast(const Job& job, Store& store) : job_{job}, store_(store) {}
  CommitForecast(const CommitForecast&) = delete;
  CommitForecast& operator=(const CommitForecast&) = delete;
  ~CommitForecast() { expect_none(); }

  /// The longest that a host with notice waits for a commit to begin.
  Duration notice_wait() const;

  /// These two measure a phase that commits only at its end. The next is taken to be as long.
  void begin_phase();
  void end_phase();

  void expect_at_end_of_phase();
  void expect_soon();
  void expect_none();
  /// A commit or a hand-over for leavers is under way. To cut it short would only delay them.
  void hold_leavers();

 private:
  JobAccess job_;
  Store& store_;
  Time phase_began_{};
};

}  // namespace relay::state
