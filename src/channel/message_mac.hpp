// How control messages are authenticated: ChaCha20-Poly1305, with nothing encrypted.
//
// The key belongs to one direction of one connection, and the nonce counts its messages. So one
// that is forged, altered, repeated, missing or reflected fails, and a tag tells nothing of the
// key.
#pragma once

#include <array>
#include <cstddef>
#include <cstdint>
#include <optional>
#include <span>

#include "channel/secret.hpp"

namespace relay {

struct MessageHeader {
  using Tag = std::array<std::byte, 16>;

  std::uint32_t payload_bytes = 0;
  /// The length is checked by itself, or a false one would leave its reader waiting for ever.
  Tag length_tag{};
  Tag payload_tag{};
};

inline constexpr std::size_t message_header_bytes = sizeof(MessageHeader);
static_assert(message_header_bytes == 36);

/// One direction of a connection. The writer seals messages with one copy, and the reader checks
/// them with another.
class MessageMac {
 public:
  explicit MessageMac(const Secret::Digest& key) : key_(key) {}

  /// Fills in the header at the front of `message`; the rest of it is the payload.
  void seal(std::span<std::byte> message);

  /// The next message's header, from the front of `bytes`, or nothing if its length is not genuine.
  std::optional<MessageHeader> check_header(std::span<const std::byte> bytes) const;
  /// If the payload is genuine, moves on to the next message.
  bool check_payload(const MessageHeader& header, std::span<const std::byte> payload);

 private:
  enum class Part : std::uint32_t { length, payload };

  MessageHeader::Tag tag_of(Part part, std::span<const std::byte> bytes) const;
  MessageHeader::Tag tag_of_length(std::uint32_t payload_bytes) const;

  Secret::Digest key_;
  std::uint64_t number_ = 0;
};

/// Both directions, as one end sees them.
struct MessageMacs {
  MessageMac sending;
  MessageMac receiving;
};

}  // namespace relay
