// Writes the soak's record, whose format is in ../README.md. A host's processes share one file.
// Each line is a single write, so it is whole even if its process is killed.
#pragma once

#include <cstdio>
#include <deque>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "../../client/record.hpp"
#include "relay/job.hpp"

namespace audit::soak {

/// Who is who in a generation, whichever interface told of it.
struct Roster {
  Roster() = default;
  Roster(const relay::Job& job);

  int size() const { return static_cast<int>(launch_ranks.size()); }

  int generation = 0;
  relay::Rank rank = 0;
  std::vector<int> launch_ranks;
  std::vector<std::optional<relay::Rank>> previous_ranks;
};

class Diary : public Books {
 public:
  Diary(const std::string& path, int processes_per_host);

  double unix_time(Word steady_ns = now_ns()) const;

  void note(const std::string& words, Word steady_ns = now_ns());
  void note_membership(const Roster& job);
  void note_failure(const relay::Failure& failure);

  void complain(const std::string& promise, const std::string& text) override;
  Ledger open_ledger(const LedgerHead& head) override;
  void note_progress() override;
  /// Boils each open ledger down to a line. Returns whether all of their epochs were done.
  bool close_ledgers(const Roster& job);

 private:
  struct Account {
    LedgerHead head;
    std::vector<Word> accepted;
    std::vector<Word> delivered;
  };

  std::vector<Word> balances(const Account& account, const Roster& job) const;

  std::unique_ptr<std::FILE, int (*)(std::FILE*)> file_;
  int processes_per_host_;
  Word unix_minus_steady_ns_;
  Word last_noted_ns_ = 0;
  std::deque<Account> accounts_;  ///< Ledgers point into these, so they must not move.
  bool has_complained_ = false;   ///< One wrong item upsets all that follow it in its epoch.
};

}  // namespace audit::soak
