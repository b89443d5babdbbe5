// How a file is encrypted: the AES-GCM-HKDF streaming format of Google's Tink, behind a preamble.
// No I/O.
//
//   "RELAYEN1", the key's fingerprint, 40, a salt of 32 bytes, a prefix of 7, and the segments
//
// Each file has a key of its own, derived from its random salt. A segment's nonce is the prefix,
// its number and whether it is the last. So no nonce comes twice, whoever writes and however often,
// and a file that is altered, reordered or cut short does not open. Segments end at multiples of
// 64 KiB in the file, each with its tag, and any one can be read by itself.
#pragma once

#include <cstddef>
#include <cstdint>
#include <functional>
#include <span>
#include <string_view>

#include "os/encryption_key.hpp"

namespace relay::os {

std::uint64_t encrypted_size(std::uint64_t plain_bytes);
/// Zero if no encrypted file is so short.
std::uint64_t decrypted_size(std::uint64_t stored_bytes);

inline constexpr std::string_view mark_of_encrypted_file = "RELAYEN1";

/// Gives `write` the encrypted form of the pieces, a segment at a time.
void encrypt_file(const EncryptionKey& key, std::span<const std::string_view> pieces,
                  const std::function<void(std::span<const std::byte>)>& write);

struct StoredBytes {
  std::uint64_t size = 0;
  /// Fills the room from that offset on. Returns false if the file ends first.
  std::function<bool(std::uint64_t, std::span<std::byte>)> read;
};

enum class Decryption { done, not_encrypted, other_key, altered };

/// Fills the room from that offset in the plain contents, which must reach to its end. Unless it is
/// done, nothing in the room may be believed.
Decryption decrypt_file(const EncryptionKey& key, const StoredBytes& stored, std::uint64_t offset,
                        std::span<std::byte> room);

}  // namespace relay::os
