#include "channel/secret.hpp"

#include <sodium.h>

#include <vector>

#include "os/encryption_key.hpp"
#include "relay/base/error.hpp"

namespace relay {
namespace {

void start_sodium() {
  static const bool is_started = ::sodium_init() >= 0;
  if (!is_started) throw Error("could not start libsodium");
}

Secret::Digest hash(std::span<const std::byte> message, std::span<const std::byte> key) {
  Secret::Digest digest;
  ::crypto_generichash(reinterpret_cast<unsigned char*>(digest.data()), digest.size(),
                       reinterpret_cast<const unsigned char*>(message.data()), message.size(),
                       reinterpret_cast<const unsigned char*>(key.data()), key.size());
  return digest;
}

std::string to_hex(std::span<const std::byte> bytes) {
  std::string text(2 * bytes.size() + 1, '\0');
  return ::sodium_bin2hex(text.data(), text.size(),
                          reinterpret_cast<const unsigned char*>(bytes.data()), bytes.size());
}

}  // namespace

void fill_randomly(std::span<std::byte> bytes) {
  start_sodium();
  ::randombytes_buf(bytes.data(), bytes.size());
}

std::uint64_t random_number() {
  std::uint64_t number = 0;
  fill_randomly(std::as_writable_bytes(std::span{&number, 1}));
  return number;
}

std::string random_secret() {
  std::array<std::byte, 24> bits{};
  fill_randomly(bits);
  return to_hex(bits);
}

Secret::Secret(const std::string& text) {
  start_sodium();
  key_ = hash(std::as_bytes(std::span{text}), {});
  if (const os::EncryptionKey* const own = os::own_encryption_key())
    encryption_key_ = own->for_network;
}

Secret Secret::with_key(const Digest& key, const std::optional<Digest>& encryption_key) {
  Secret secret;
  secret.key_ = key;
  secret.encryption_key_ = encryption_key;
  return secret;
}

Secret Secret::narrowed(std::uint64_t context) const {
  return with_key(sign(Use::narrowing, std::as_bytes(std::span{&context, 1})), encryption_key_);
}

Secret::Digest Secret::sign(Use use, std::span<const std::byte> message) const {
  std::vector<std::byte> labelled(message.begin(), message.end());
  labelled.push_back(static_cast<std::byte>(use));
  return hash(labelled, key_);
}

bool Secret::has_signed(Use use, std::span<const std::byte> message,
                        std::span<const std::byte> signature) const {
  const Digest expected = sign(use, message);
  return signature.size() >= shortest_signature_bytes && signature.size() <= expected.size() &&
         ::sodium_memcmp(signature.data(), expected.data(), signature.size()) == 0;
}

std::string Secret::fingerprint() const {
  const Digest digest = sign(Use::fingerprint, {});
  return to_hex(std::span{digest}.first<16>());
}

}  // namespace relay
