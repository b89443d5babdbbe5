#include "run/notice.hpp"

#include <utility>

#include "os/log.hpp"

namespace relay::tool {
namespace {

bool holds_state(const Agent::Program& program) {
  return program.is_present && program.has_checkpoints;
}

bool has_handed_over(const Agent::Program& program) {
  return program.is_drained;
}

bool is_present(const Agent::Program& program) {
  return program.is_present;
}

}  // namespace

bool Notice::take_sigterm(Time now) {
  is_holding_sigterm_ = !std::exchange(has_had_sigterm_, true) && agent_.roster() != nullptr &&
                        (has_any(holds_state) || has_any(has_handed_over));
  if (is_holding_sigterm_) agent_.give_notice(now);
  return is_holding_sigterm_;
}

bool Notice::step(Time now) {
  if (!agent_.has_notice() || is_drained()) return false;
  const std::optional<std::string>& failure = agent_.drain().failure();
  if (!failure && !std::exchange(has_announced_, true)) {
    os::write_log_line(concat(os::host_name(), " has notice, and leaves once it has handed over",
                              agent_.drain().is_taken_along()
                                  ? ". It reaches others only through a host that must go"
                                  : "",
                              is_holding_sigterm_ ? ". A second signal ends it at once" : ""));
  }
  if (!is_holding_sigterm_) return false;
  const bool has_state = has_any(holds_state) || has_any(has_handed_over);
  if ((has_state && !failure) || lets_it_finish(now)) return false;
  if (has_state) {
    os::write_log_line(concat("no host stays that could take the state of ", os::host_name(),
                              ", so SIGTERM is passed on: ", *failure));
  }
  is_holding_sigterm_ = false;
  return true;
}

bool Notice::lets_it_finish(Time now) {
  if (!agent_.drain().may_have_outlasted_the_job() || has_any_just_crashed()) return false;
  if (finish_by_ == never) {
    finish_by_ = now + exit_timeout_;
    os::write_log_line(
        concat(os::host_name(), " has come to no further commit, so its program may finish"));
  }
  return now < finish_by_;
}

bool Notice::has_any_just_crashed() const {
  for (int serial = 0; serial < agent_.count_tickets(); ++serial) {
    const Standing standing = agent_.standing(serial);
    const Agent::Program program = agent_.program(serial);
    if (!standing.is_applicant && standing.generation == agent_.roster()->generation &&
        program.has_joined && !program.is_present && !program.has_chosen_to_end &&
        !program.is_drained)
      return true;
  }
  return false;
}

bool Notice::is_drained() const {
  return agent_.has_notice() && has_any(has_handed_over) && !has_any(is_present);
}

bool Notice::has_any(bool (*is_meant)(const Agent::Program&)) const {
  for (int serial = 0; serial < agent_.count_tickets(); ++serial) {
    if (!agent_.standing(serial).is_applicant && is_meant(agent_.program(serial))) return true;
  }
  return false;
}

}  // namespace relay::tool
