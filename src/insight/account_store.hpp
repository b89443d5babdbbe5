// The final accounts that have reached one host: those of its own processes, and those that were
// handed in to them. They lie in memory that the host's agent shares with its processes, and so
// outlast whichever process took them. The agent adds who has been a member, for a newcomer.
//
// Each is appended in one call, so there is no lock that a paused process could keep. One that a
// crash has cut short fails its checksum, and is passed over.
#pragma once

#include "insight/summary.hpp"
#include "os/descriptor.hpp"

namespace relay::insight {

/// Nothing here throws Error: without memory for it, the statistics do without it.
class AccountStore {
 public:
  /// How an account came to this host.
  enum class Origin : std::uint64_t { own, handed_in, passed_on };

  /// One that keeps nothing.
  AccountStore() = default;
  /// A process's view of its agent's.
  explicit AccountStore(os::Descriptor memory) : memory_(std::move(memory)) {}
  static AccountStore create();

  const os::Descriptor& memory() const { return memory_; }
  void keep(const Account& account, Origin origin = Origin::own) const;
  /// For the agent. Each call continues the list of the one before.
  void keep_members(PastMembers more) const;
  /// Gives the summary the members of generations before its first, as far as they are known here.
  void add_members_to(Summary& summary) const;
  /// Does that too. The summary counts none twice.
  void add_to(Summary& summary, bool with_those_passed_on = true) const;
  /// Whether a process here has taken another's account.
  bool has_taken_any() const;
  /// Each process's first, with the longest of its lists of failures.
  std::vector<Account> accounts() const;

 private:
  os::Descriptor memory_;
};

}  // namespace relay::insight
