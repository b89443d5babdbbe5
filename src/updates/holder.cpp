#include "relay/updates/detail/holder.hpp"

#include <exception>
#include <utility>

namespace relay::detail {

Holder::Holder(Updates& updates) : updates_(updates) {
  updates_.holders_.push_back(this);
}

Holder::~Holder() {
  std::erase(updates_.holders_, this);
}

void Holder::fail_phase(Reason reason, const std::string& what) {
  // A program may walk away from the phase of a job that has failed.
  if (reason == Reason::misuse && updates_.job().failure()) return;
  if (!has_given_up()) updates_.give_up(reason, what);
}

void Holder::fail_phase_for_exception(const char* thrower) {
  const std::string what = std::string{"has a combiner whose "} + thrower + " threw an exception";
  try {
    throw;
  } catch (const std::exception& error) {
    fail_phase(Reason::aborted, what + ": " + error.what());
  } catch (...) {
    fail_phase(Reason::aborted, what);
  }
}

void Holder::update_allowance(bool could_hold) {
  if (may_hold() == could_hold) return;
  if (could_hold) {
    allowance_set_aside_ = std::exchange(allowance_, 0);
  } else {
    allowance_ = allowance_set_aside_;
  }
}

}  // namespace relay::detail
