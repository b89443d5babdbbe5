// How `relay status` finds a job and is let in. Each process holds a card open, in a file without a
// name. It can be reached only through /proc/PID/fd, which the kernel opens to the same user and
// root alone. It can be read while the process is paused, and it goes when the process does.
#pragma once

#include <optional>
#include <span>
#include <string>
#include <vector>

#include "channel/handshake.hpp"
#include "os/descriptor.hpp"
#include "roster/roster.hpp"

namespace relay::insight {

struct Card {
  Secret secret;
  Member member;
};

wire::Bytes encode_card(const Card& card);
std::optional<Card> decode_card(std::span<const std::byte> bytes);

/// The card can be found for as long as the descriptor is open.
os::Descriptor post_card(const Card& card);
/// One for each job that the process is in. None if it is another user's.
std::vector<Card> read_cards_of(int process_id);

/// The same in all processes and generations of one run. It reveals nothing of the secret.
std::string job_name(const Secret& secret);

}  // namespace relay::insight
