// A process's place in one generation, which all its parts are given.
#pragma once

#include "cohort.hpp"

namespace relay::sim {

struct Post {
  Stage& stage;
  Body& body;
  Cohort& cohort;
  Rank rank;
  Ledger& ledger;
  LedgerMemory& ledger_memory;

  MemberRecord& record() const { return cohort.records[rank]; }
  DeliveryChecker& checker_of(EpochId epoch) const;
  bool has_voted(EpochId epoch) const;
  /// Tells the checkers.
  void record_outcome(EpochId epoch, Status status, Time begun_at) const;
};

/// What a process's application does in one generation.
class Application {
 public:
  virtual ~Application() = default;

  /// Whether every peer has made its ends of the links.
  virtual bool is_connected() const = 0;
  /// Once round the loop. Returns `working` until the last epoch is done or any has failed.
  virtual Status step() = 0;
};

}  // namespace relay::sim
