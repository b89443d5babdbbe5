// An exception that leaves the body of a phase destroys the body's conveyors and combiners before
// anyone can see what it is. That is misuse, unless it turns out to be a refusal of memory.
#pragma once

#include <optional>
#include <string>

namespace relay {

class Ledger;

/// While it exists, such misuse by this thread fails the job only at the next use of a conveyor, or
/// when this is destroyed, and only if nothing else has failed the job by then.
class PutOffMisuse {
 public:
  /// It is for the conveyors of that ledger and the combiners of those Updates.
  PutOffMisuse(Ledger* ledger, const void* updates);
  PutOffMisuse(const PutOffMisuse&) = delete;
  PutOffMisuse& operator=(const PutOffMisuse&) = delete;
  ~PutOffMisuse();

  /// For a destructor. If it returns false, the caller must fail the job itself.
  static bool take(const void* ledger_or_updates, const std::string& message);
  /// Call it before anything that may wait or vote, since the body may have caught the exception.
  static void raise_if_any();

 private:
  void raise();

  Ledger* ledger_;
  const void* updates_;
  PutOffMisuse* outer_;
  int exceptions_before_;
  std::optional<std::string> message_;
};

}  // namespace relay
