#include "job/inquiry.hpp"

#include "job/messages.hpp"
#include "os/sweep.hpp"

namespace relay {
namespace {

constexpr Duration longest_inquiry = 200ms;

}  // namespace

Inquiry::Inquiry(Switchboard& switchboard, const Generation& generation, Rank refuser,
                 const std::vector<Rank>& on_its_node, Time now)
    : switchboard_(switchboard), refuser_(refuser), deadline_(now + longest_inquiry) {
  for (const Rank rank : on_its_node) {
    calls_.try_emplace(rank, switchboard.poller, address_of(rank, generation));
  }
}

Inquiry::Finding Inquiry::step(Time now) {
  follow_calls();
  const bool is_gone = is_still_refused_ && has_a_mate_answered_;
  if (is_gone || now >= deadline_) calls_.clear();
  if (calls_.empty()) return is_gone ? Finding::process_is_gone : Finding::host_is_cut_off;
  switchboard_.wake_by(deadline_);
  return Finding::none_yet;
}

void Inquiry::follow_calls() {
  sweep(calls_, [&](auto& entry) {
    auto& [rank, call] = entry;
    const os::Connecting result = call.answer();
    if (rank == refuser_) {
      is_still_refused_ = result == os::Connecting::refused;
    } else {
      has_a_mate_answered_ |= result == os::Connecting::connected;
    }
    return result != os::Connecting::in_progress;
  });
}

}  // namespace relay
