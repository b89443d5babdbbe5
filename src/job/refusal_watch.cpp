#include "job/refusal_watch.hpp"

#include <algorithm>

#include "job/messages.hpp"
#include "os/sweep.hpp"

namespace relay {
namespace {

/// If the peer's agent runs, the ruling usually comes sooner, and no call is made.
constexpr Duration time_for_a_ruling = 1s;
constexpr Duration look_interval = 100ms;
/// Nothing is known of a longer gap between two refusals.
constexpr Duration longest_gap = 500ms;
/// A shorter timeout would leave too few calls.
constexpr Duration shortest_timeout = 2s;
/// Each takes a descriptor, and in a large job many calls are slow at once.
constexpr std::size_t most_suspects = 4;

}  // namespace

void RefusalWatch::suspect(Rank peer, Time now) {
  if (generation_.roster.members[peer].agent != generation_.own_entry().agent &&
      suspects_.size() < most_suspects && ever_suspected_.insert(peer)) {
    suspects_.emplace(peer, Suspect{now + time_for_a_ruling});
  }
}

std::vector<Rank> RefusalWatch::step(Time now) {
  if (const Rank peer = generation_.ledger.broken_link(); peer >= 0) suspect(peer, now);
  if (!suspects_.empty() && generation_.ledger.verdict()) suspects_.clear();
  std::vector<Rank> refusing;
  sweep(suspects_, [&](auto& entry) {
    auto& [peer, suspect] = entry;
    if (now >= suspect.next_look && !call(peer, suspect, now)) return true;
    switchboard_.wake_by(suspect.next_look);
    if (suspect.refused_for < std::max(switchboard_.timeouts.timeout, shortest_timeout))
      return false;
    refusing.push_back(peer);
    return true;
  });
  return refusing;
}

bool RefusalWatch::call(Rank peer, Suspect& suspect, Time now) const {
  suspect.next_look = now + look_interval;
  const os::Address address = address_of(generation_.roster.members[peer], generation_.own_entry());
  os::Connecting outcome = os::Connecting::unreachable;
  try {
    if (!suspect.attempt) suspect.attempt.emplace(os::Socket::open(address)).reset_on_close();
    outcome = suspect.attempt->connect(address);
  } catch (const os::Exhausted&) {
    // The news is only later for it.
  }
  if (outcome == os::Connecting::refused) {
    suspect.refused_for += std::min(now - suspect.last_refusal.value_or(now), longest_gap);
    suspect.last_refusal = now;
  }
  if (outcome != os::Connecting::in_progress) suspect.attempt.reset();
  return outcome != os::Connecting::connected;
}

}  // namespace relay
