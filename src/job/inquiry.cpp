#include "job/inquiry.hpp"

#include "job/messages.hpp"
#include "os/sweep.hpp"

namespace relay {
namespace {

constexpr Duration longest_inquiry = 200ms;
constexpr Duration poll_interval = 5ms;

}  // namespace

Inquiry::Inquiry(Switchboard& switchboard, const Generation& generation, Rank refuser,
                 const std::vector<Rank>& on_its_node, Time now)
    : switchboard_(switchboard), refuser_(refuser), deadline_(now + longest_inquiry) {
  try {
    for (const Rank rank : on_its_node) {
      const auto address = address_of(rank, generation);
      os::Socket socket = os::Socket::open(address);
      socket.reset_on_close();
      calls_.emplace(rank, Call{address, std::move(socket)});
    }
  } catch (const os::Exhausted&) {
    // The host then keeps the blame, as it does if the calls are lost.
    calls_.clear();
  }
}

Inquiry::Finding Inquiry::step(Time now) {
  follow_calls();
  const bool is_gone = is_still_refused_ && has_a_mate_answered_;
  if (is_gone || now >= deadline_) calls_.clear();
  if (calls_.empty()) return is_gone ? Finding::process_is_gone : Finding::host_is_cut_off;
  switchboard_.wake_by(now + poll_interval);
  return Finding::none_yet;
}

void Inquiry::follow_calls() {
  sweep(calls_, [&](auto& entry) {
    auto& [rank, call] = entry;
    const os::Connecting result = call.socket.connect(call.address);
    if (rank == refuser_) {
      is_still_refused_ = result == os::Connecting::refused;
    } else {
      has_a_mate_answered_ |= result == os::Connecting::connected;
    }
    return result != os::Connecting::in_progress;
  });
}

}  // namespace relay
