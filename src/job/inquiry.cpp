#include "job/inquiry.hpp"

#include "job/messages.hpp"
#include "os/sweep.hpp"

namespace relay {
namespace {

constexpr Duration longest_inquiry = 200ms;

}  // namespace

Inquiry::Inquiry(Switchboard& switchboard, const Generation& generation, Rank refuser,
                 bool is_port_taken, const std::vector<Rank>& on_its_node, Time now)
    : switchboard_(switchboard),
      is_port_taken_(is_port_taken),
      began_at_(now),
      call_to_refuser_(switchboard.poller, address_of(refuser, generation)) {
  try {
    for (const Rank rank : on_its_node) {
      if (rank == refuser) continue;
      const Hello hello = hello_to(rank, Purpose::inquiry, generation);
      auto call = Channel::dial(switchboard.poller, address_of(rank, generation),
                                switchboard.secret, hello.callee());
      tell(*call, hello);
      calls_to_mates_.push_back(std::move(call));
    }
  } catch (const os::Exhausted&) {
    // Unless one of those already called is there, the host keeps the blame.
  }
}

Inquiry::Finding Inquiry::step(Time now) {
  if (finding_ != Finding::none_yet) return finding_;
  const Time deadline = began_at_ + longest_inquiry;
  hear_mates(/*is_time_up=*/now >= deadline);
  const os::Connecting answer = refusers_answer();
  const bool have_all_ended = answer != os::Connecting::in_progress && calls_to_mates_.empty();
  if (answer == os::Connecting::connected) {
    finding_ = Finding::refusals_have_ended;
  } else if (answer == os::Connecting::refused && is_a_mate_there_) {
    finding_ = Finding::process_is_gone;
  } else if (have_all_ended || now >= deadline) {
    finding_ = Finding::host_is_cut_off;
  } else {
    switchboard_.wake_by(deadline);
  }
  return finding_;
}

os::Connecting Inquiry::refusers_answer() {
  const os::Connecting answer = call_to_refuser_.answer();
  const bool is_usurpers = is_port_taken_ && answer == os::Connecting::connected;
  return is_usurpers ? os::Connecting::refused : answer;
}

/// A call that a kernel has taken, and that nobody has answered in time, is to a paused mate.
void Inquiry::hear_mates(bool is_time_up) {
  sweep(calls_to_mates_, [&](const std::unique_ptr<Channel>& call) {
    const std::optional<Message> reply = call->receive_as<Message>();
    if (reply) {
      is_a_mate_there_ = true;
    } else if (is_time_up) {
      is_a_mate_there_ |= !call->is_closed() && call->state() != Channel::State::connecting;
    }
    return reply || is_time_up || call->is_closed();
  });
  if (is_a_mate_there_) calls_to_mates_.clear();
}

}  // namespace relay
