// Questions about a job, put to a process at its usual listeners and under the usual handshake. A
// connection carries one question and one reply, so the process keeps nothing for a slow asker.
#pragma once

#include <optional>
#include <variant>

#include "insight/account.hpp"
#include "membership/roster.hpp"

namespace relay::insight {

struct AskReading {
  static auto fields(auto&) { return std::tuple{}; }
};

struct AskRoster {
  static auto fields(auto&) { return std::tuple{}; }
};

/// The asker is about to write the statistics file.
struct AskAccount {
  /// See Edition.
  std::uint64_t stage = 0;
  /// One that stood in for a paused writer replies with those that it holds, and then with its own.
  std::uint64_t position = 0;
  /// The asker's own. One that is still in the job may write a later edition, when it has gone.
  std::optional<Account> own;

  static auto fields(auto& self) { return std::tie(self.stage, self.position, self.own); }
};

/// From a launcher whose processes have all ended, for a later writer on the other's host.
struct PassedOn {
  std::vector<Account> accounts;

  static auto fields(auto& self) { return std::tie(self.accounts); }
};

/// An Account is handed in by a process that is leaving.
using Question = std::variant<AskReading, AskRoster, AskAccount, Account, PassedOn>;

/// To an account that was handed in, or to an enquiry that this process can't serve.
struct Acknowledgement {
  bool is_accepted = false;

  static auto fields(auto& self) { return std::tie(self.is_accepted); }
};

using Reply = std::variant<Acknowledgement, Reading, Roster, Account>;

}  // namespace relay::insight
