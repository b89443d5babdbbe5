#include "relay/updates/detail/holder.hpp"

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

void Holder::fail_phase_for_exception(const char* what) {
  if (!has_given_up()) updates_.give_up_for_exception(what);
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
