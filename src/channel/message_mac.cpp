#include "channel/message_mac.hpp"

#include <sodium.h>

#include <cstring>

namespace relay {
namespace {

static_assert(sizeof(MessageHeader::Tag) == crypto_aead_chacha20poly1305_ietf_ABYTES);
static_assert(sizeof(Secret::Digest) == crypto_aead_chacha20poly1305_ietf_KEYBYTES);

bool are_equal(const MessageHeader::Tag& one, const MessageHeader::Tag& other) {
  return ::sodium_memcmp(one.data(), other.data(), one.size()) == 0;
}

}  // namespace

void MessageMac::seal(std::span<std::byte> message) {
  const auto payload = message.subspan(message_header_bytes);
  const auto payload_bytes = static_cast<std::uint32_t>(payload.size());
  const MessageHeader header{.payload_bytes = payload_bytes,
                             .length_tag = tag_of_length(payload_bytes),
                             .payload_tag = tag_of(Part::payload, payload)};
  std::memcpy(message.data(), &header, sizeof header);
  ++number_;
}

std::optional<MessageHeader> MessageMac::check_header(std::span<const std::byte> bytes) const {
  MessageHeader header;
  std::memcpy(&header, bytes.data(), sizeof header);
  if (!are_equal(header.length_tag, tag_of_length(header.payload_bytes))) return std::nullopt;
  return header;
}

bool MessageMac::check_payload(const MessageHeader& header, std::span<const std::byte> payload) {
  if (!are_equal(header.payload_tag, tag_of(Part::payload, payload))) return false;
  ++number_;
  return true;
}

MessageHeader::Tag MessageMac::tag_of(Part part, std::span<const std::byte> bytes) const {
  std::array<unsigned char, crypto_aead_chacha20poly1305_ietf_NPUBBYTES> nonce{};
  static_assert(sizeof nonce == sizeof part + sizeof number_);
  std::memcpy(nonce.data(), &part, sizeof part);
  std::memcpy(nonce.data() + sizeof part, &number_, sizeof number_);

  // The bytes go in as associated data, so all that comes out is the tag.
  MessageHeader::Tag tag;
  ::crypto_aead_chacha20poly1305_ietf_encrypt(
      reinterpret_cast<unsigned char*>(tag.data()), nullptr, nullptr, 0,
      reinterpret_cast<const unsigned char*>(bytes.data()), bytes.size(), nullptr, nonce.data(),
      reinterpret_cast<const unsigned char*>(key_.data()));
  return tag;
}

MessageHeader::Tag MessageMac::tag_of_length(std::uint32_t payload_bytes) const {
  return tag_of(Part::length, std::as_bytes(std::span{&payload_bytes, 1}));
}

}  // namespace relay
