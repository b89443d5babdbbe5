#include "job/sounding.hpp"

#include <algorithm>

namespace relay {

Sounding::Sounding(Switchboard& switchboard, const os::Address& address, Time now)
    : switchboard_(switchboard),
      address_(address),
      period_(std::max<Duration>(switchboard.timeouts.timeout, 2s) / 4),
      next_round_(now + period_) {}

void Sounding::step(Channel* control, Time now) {
  if (control == nullptr || has_sighted_firewall_) return rest();
  if (stage_ == Stage::calling) follow_call(*control, now);
  if (stage_ == Stage::resting && now >= next_round_) {
    tell(*control, Knock{});
    stage_ = Stage::knocking_before;
  }
  if (stage_ == Stage::resting || stage_ == Stage::calling) switchboard_.wake_by(next_round_);
}

void Sounding::hear(const Message& message, Time now) {
  // A knock on an earlier connection will never be answered.
  if (std::holds_alternative<Accepted>(message)) rest();
  if (!std::holds_alternative<Here>(message)) return;
  if (stage_ == Stage::knocking_before) {
    call(now);
  } else if (stage_ == Stage::knocking_after) {
    has_sighted_firewall_ = true;
  }
}

void Sounding::call(Time now) {
  next_round_ = now + period_;
  call_.emplace(switchboard_.poller, address_);
  stage_ = Stage::calling;
}

void Sounding::follow_call(Channel& control, Time now) {
  const os::Connecting answer = call_->answer();
  if (answer == os::Connecting::in_progress && now < next_round_) return;
  rest();
  if (answer != os::Connecting::refused) return;
  tell(control, Knock{});
  stage_ = Stage::knocking_after;
}

void Sounding::rest() {
  call_.reset();
  stage_ = Stage::resting;
}

}  // namespace relay
