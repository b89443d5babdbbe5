// The detector's own messages, which belong to no generation.
#pragma once

#include <utility>

#include "channel/wire.hpp"
#include "membership/messages.hpp"

namespace relay::detector {

inline wire::Bytes own_message(PeerMessage::Body body) {
  return wire::encode(PeerMessage{0, -1, std::move(body)});
}

}  // namespace relay::detector
