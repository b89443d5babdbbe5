#include "job/inquiry.hpp"

#include "job/messages.hpp"
#include "os/sweep.hpp"

namespace relay {
namespace {

constexpr Duration longest_inquiry = 200ms;

}  // namespace

Inquiry::Inquiry(Switchboard& switchboard, const Generation& generation, Rank refuser,
                 bool is_port_taken, const std::vector<Rank>& on_its_node, Time now)
    : switchboard_(switchboard), refuser_(refuser), is_port_taken_(is_port_taken), began_at_(now) {
  for (const Rank rank : on_its_node) {
    calls_.try_emplace(rank, switchboard.poller, address_of(rank, generation));
  }
}

Inquiry::Finding Inquiry::step(Time now) {
  follow_calls();
  if (refusers_answer_ == os::Connecting::connected) return Finding::refusals_have_ended;
  const bool is_gone = refusers_answer_ == os::Connecting::refused && has_a_mate_answered_;
  const Time deadline = began_at_ + longest_inquiry;
  if (is_gone || now >= deadline) calls_.clear();
  if (calls_.empty()) return is_gone ? Finding::process_is_gone : Finding::host_is_cut_off;
  switchboard_.wake_by(deadline);
  return Finding::none_yet;
}

void Inquiry::follow_calls() {
  sweep(calls_, [&](auto& entry) {
    auto& [rank, call] = entry;
    const os::Connecting result = call.answer();
    if (rank == refuser_) {
      const bool is_usurpers = is_port_taken_ && result == os::Connecting::connected;
      refusers_answer_ = is_usurpers ? os::Connecting::refused : result;
    } else {
      has_a_mate_answered_ |= result == os::Connecting::connected;
    }
    return result != os::Connecting::in_progress;
  });
}

}  // namespace relay
