// A job's secret, and the random numbers that secrets, names and nonces are made of.
#pragma once

#include <array>
#include <cstddef>
#include <cstdint>
#include <optional>
#include <span>
#include <string>

namespace relay {

/// Unpredictable, from the kernel.
void fill_randomly(std::span<std::byte> bytes);
std::uint64_t random_number();
/// Text that will do as a job's secret.
std::string random_secret();

class Secret {
 public:
  using Digest = std::array<std::byte, 32>;
  /// Part of what is signed, so that no signature can serve for anything else.
  enum class Use : char {
    diallers_proof = 'D',
    acceptors_proof = 'A',
    misdirection = 'M',
    diallers_message_key = 'd',
    acceptors_message_key = 'a',
    frame_keys = 'K',
    link_keys = 'L',
    handover_key = 'H',
    packet_key = 'P',
    narrowing = 'N',
    fingerprint = 'F',
    encryption_key_check = 'C',
    disagreement = 'X',
    tls_key = 'T',
  };

  static constexpr std::size_t shortest_signature_bytes = 16;

  /// It has this process's encryption key, and throws if that is given and can't be read.
  explicit Secret(const std::string& text);

  /// The inverse of key() and encryption_key().
  static Secret with_key(const Digest& key, const std::optional<Digest>& encryption_key = {});
  const Digest& key() const { return key_; }
  /// With one, every TCP connection that this secret opens is encrypted.
  const std::optional<Digest>& encryption_key() const { return encryption_key_; }

  /// A different secret for each context, such as one run of a job.
  Secret narrowed(std::uint64_t context) const;
  Digest sign(Use use, std::span<const std::byte> message) const;
  /// Takes the same time wherever the signature is wrong. It may be just the front of a digest.
  bool has_signed(Use use, std::span<const std::byte> message,
                  std::span<const std::byte> signature) const;
  /// Hexadecimal digits that name the secret and give nothing of it away.
  std::string fingerprint() const;

 private:
  Secret() = default;

  Digest key_{};
  std::optional<Digest> encryption_key_;
};

}  // namespace relay
