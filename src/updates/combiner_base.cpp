#include "relay/updates/detail/combiner_base.hpp"

#include <utility>

namespace relay::detail {

CombinerBase::CombinerBase(Updates& updates) : updates_(updates) {
  const ThreadGuard::Entry entry{updates_.thread_guard_};
  updates_.require_admitted(entry);
  updates_.combiners_.push_back(this);
}

CombinerBase::~CombinerBase() {
  std::erase(updates_.combiners_, this);
}

void CombinerBase::fail_phase(Reason reason, const std::string& what) {
  // A program may walk away from the phase of a job that has failed.
  if (reason == Reason::misuse && updates_.job().failure()) return;
  if (!has_given_up()) updates_.give_up(reason, what);
}

void CombinerBase::fail_phase_for_exception(const char* what) {
  if (!has_given_up()) updates_.give_up_for_exception(what);
}

void CombinerBase::update_allowance(bool could_hold) {
  if (may_hold() == could_hold) return;
  if (could_hold) {
    allowance_set_aside_ = std::exchange(allowance_, 0);
  } else {
    allowance_ = allowance_set_aside_;
  }
}

}  // namespace relay::detail
