#include "state/job_access.hpp"

#include "job/generation.hpp"

namespace relay::state {

Ledger* JobAccess::ledger() const {
  return &job.generation_->ledger;
}

}  // namespace relay::state
