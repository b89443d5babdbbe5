// What a phase of the C client has to work with, and the phases.
#pragma once

#include <array>

#include "exchange.hpp"

namespace audit::soak {

constexpr Word fixed_lane = 0;
constexpr Word elastic_lane = 1;

/// One process's means in one generation, and the round that it has reached.
class Round {
 public:
  /// Thrown to skip the rest of a phase, once the job is known to have failed.
  struct CutShort {};
  /// Thrown to leave the job in good order, while the others go on.
  struct Departure {};

  Round(relay_job* job_handle, Diary& record);

  Exchange& begin(Word lane, const Plan& plan);
  /// Resets the lanes and writes down the round. Returns whether all of its epochs were done.
  bool end();
  /// Writes down the round, with each epoch that has not ended as failed at that time.
  void abandon(Word failed_ns = now_ns());

  relay_job* const handle;
  Diary& diary;
  Roster job;
  std::array<std::unique_ptr<Lane>, 2> lanes;
  Word number = 0;
  Word key = 0;  ///< The same in every process. All that they must agree on is drawn from it.

 private:
  Ledger open_ledger(Word lane);
  bool close_ledgers();
  template <typename Call>
  bool pass_barrier(Word lane, Call call);

  std::array<std::optional<Exchange>, 2> exchanges_;
  std::vector<LedgerHead*> open_heads_;
};

/// Runs the phase that the round's key draws.
void run_drawn_phase(Round& round);

/// In the first rounds of a job, acts as ../client/planted.cpp does. Returns whether it ran a
/// phase.
bool run_planted_phase(Round& round);

/// Rank 0 tells all a small number. Returns what this process heard.
Word announce(Round& round, Word number);

}  // namespace audit::soak
