// Tells the agent how this process ends, which a wrapper around it may hide.
#pragma once

#include <memory>

#include "bootstrap/shared_ledger.hpp"

namespace relay {

/// Tells a call of exit() from a crash, for as long as the ledger exists.
void witness_exit(const std::shared_ptr<SharedLedger>& memory);

/// Records the exit code, although the job has mostly been left by then. That keeps a page mapped
/// for good, so it is only for the one job that `relay run` started this process for.
void witness_exit_code(const SharedLedger& ledger);

}  // namespace relay
