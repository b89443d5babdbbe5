// The key that turns encryption on, for the network and for files alike. It is the user's, and
// outlasts every job, so that a later one can open the commits.
//
// Encryption is off unless RELAY_KEY_FILE names a key. It hides a job's data from whoever can read
// the network or the disks, so turn it on if those are not yours. It is off because somebody must
// keep the key, and because it takes processor time: nothing shows where the link is the limit, but
// a phase takes nearly twice as long where the cores are. See journal/2120-encryption.md.
#pragma once

#include <array>
#include <cstddef>
#include <exception>
#include <filesystem>
#include <span>
#include <string_view>

namespace relay::os {

inline constexpr const char* key_file_variable = "RELAY_KEY_FILE";

using KeyBytes = std::array<std::byte, 32>;

/// HKDF with SHA-256 (RFC 5869).
KeyBytes derive_key(std::span<const std::byte> key, std::span<const std::byte> salt,
                    std::string_view purpose);

struct EncryptionKey {
  /// Blanks and line ends around the key do not count. Throws MisuseError if the file can't be
  /// read, if others may read it, or if the key is short.
  static EncryptionKey read(const std::filesystem::path& file);
  static EncryptionKey from_text(std::string_view text);

  KeyBytes for_network{};
  KeyBytes for_files{};
  /// It gives nothing away, and tells a wrong key from damage.
  std::array<std::byte, 8> fingerprint{};

  bool operator==(const EncryptionKey&) const = default;
};

/// The key that this process has joined a job with, or null if it had none then. Before that, it is
/// the last that RELAY_KEY_FILE has named. Throws as EncryptionKey::read() does, and if the
/// variable is empty.
const EncryptionKey* own_encryption_key();

/// For as long as a join takes. It fixes the process's key, or that it has none, for good unless an
/// exception ends it: a commit that was written with two keys would open with neither.
class KeyFixing {
 public:
  /// Throws MisuseError if the variable names another key than an earlier job's.
  KeyFixing();
  KeyFixing(const KeyFixing&) = delete;
  KeyFixing& operator=(const KeyFixing&) = delete;
  ~KeyFixing();

 private:
  int exceptions_ = std::uncaught_exceptions();
};

/// Meanwhile this thread reads what is no job's of its own, and writes nothing. Its key is the last
/// that RELAY_KEY_FILE has named, as if it had not joined.
class ReadingResults {
 public:
  ReadingResults();
  ReadingResults(const ReadingResults&) = delete;
  ReadingResults& operator=(const ReadingResults&) = delete;
  ~ReadingResults();
};

/// Without the blanks, line ends and byte order mark that an editor may have added.
std::string_view trimmed(std::string_view text);

}  // namespace relay::os
