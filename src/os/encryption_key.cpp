#include "os/encryption_key.hpp"

#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <atomic>
#include <cerrno>
#include <memory>
#include <string>
#include <system_error>

#include "os/address.hpp"
#include "os/descriptor.hpp"
#include "os/environment.hpp"
#include "os/openssl.hpp"
#include "os/text.hpp"

namespace relay::os {
namespace {

constexpr std::size_t shortest_key_bytes = 32;
constexpr std::size_t longest_file_bytes = 4096;

constexpr const char* how_to_make_one =
    "Make a key with `(umask 077; openssl rand -hex 32 > relay.key)`";

/// An editor may have added these.
std::string_view trimmed(std::string_view text) {
  constexpr std::string_view byte_order_mark = "\xef\xbb\xbf";
  constexpr std::string_view blanks = " \t\r\n";
  if (text.starts_with(byte_order_mark)) text.remove_prefix(byte_order_mark.size());
  text = text.substr(0, text.find_last_not_of(blanks) + 1);
  return text.substr(std::min(text.find_first_not_of(blanks), text.size()));
}

[[noreturn]] void refuse(const std::filesystem::path& file, const std::string& why) {
  throw MisuseError(concat("the key file ", file.string(), " on ", host_name(), " ", why));
}

[[noreturn]] void refuse_as_unreadable(const std::filesystem::path& file) {
  refuse(file, concat("can't be read: ", std::generic_category().message(errno),
                      ". Every host needs it at the path of its --key-file or RELAY_KEY_FILE"));
}

}  // namespace

KeyBytes derive_key(std::span<const std::byte> key, std::span<const std::byte> salt,
                    std::string_view purpose) {
  const OpenSsl& ssl = OpenSsl::get();
  const OpenSsl::Owned<EVP_PKEY_CTX> context{ssl.EVP_PKEY_CTX_new_id(EVP_PKEY_HKDF, nullptr),
                                             ssl.EVP_PKEY_CTX_free};
  const auto set = [&](int setting, const void* value, std::size_t bytes) {
    return ssl.EVP_PKEY_CTX_ctrl(context.get(), -1, EVP_PKEY_OP_DERIVE, setting,
                                 static_cast<int>(bytes), const_cast<void*>(value)) > 0;
  };
  KeyBytes derived{};
  std::size_t length = derived.size();
  ssl.check(context && ssl.EVP_PKEY_derive_init(context.get()) > 0 &&
                set(EVP_PKEY_CTRL_HKDF_MD, ssl.EVP_sha256(), 0) &&
                set(EVP_PKEY_CTRL_HKDF_KEY, key.data(), key.size()) &&
                (salt.empty() || set(EVP_PKEY_CTRL_HKDF_SALT, salt.data(), salt.size())) &&
                set(EVP_PKEY_CTRL_HKDF_INFO, purpose.data(), purpose.size()) &&
                ssl.EVP_PKEY_derive(context.get(), as_unsigned(derived.data()), &length) > 0,
            "derive a key");
  return derived;
}

EncryptionKey EncryptionKey::read(const std::filesystem::path& file) {
  const Descriptor opened{::open(file.c_str(), O_RDONLY | O_CLOEXEC | O_NONBLOCK | O_NOCTTY)};
  struct stat status {};
  if (!opened || ::fstat(opened.number(), &status) != 0) refuse_as_unreadable(file);
  if (!S_ISREG(status.st_mode)) refuse(file, "must be a plain file, since every process reads it");
  if ((status.st_mode & (S_IRWXG | S_IRWXO)) != 0)
    refuse(file, "is open to other users. Close it with `chmod 600`, or use a new key");
  std::string text(longest_file_bytes + 1, '\0');
  std::size_t filled = 0;
  while (const ssize_t got = ::read(opened.number(), text.data() + filled, text.size() - filled)) {
    if (got < 0 && errno != EINTR) refuse_as_unreadable(file);
    filled += std::max<ssize_t>(got, 0);
  }
  const std::string_view key = trimmed({text.data(), filled});
  if (key.size() < shortest_key_bytes || filled > longest_file_bytes) {
    refuse(file, concat("must have from ", shortest_key_bytes, " to ", longest_file_bytes,
                        " characters. ", how_to_make_one));
  }
  return from_text(key);
}

EncryptionKey EncryptionKey::from_text(std::string_view text) {
  const auto derive = [&](std::string_view purpose) {
    return derive_key(std::as_bytes(std::span{text}), {}, purpose);
  };
  EncryptionKey key{.for_network = derive("relay network"), .for_files = derive("relay files")};
  std::copy_n(derive("relay fingerprint").begin(), key.fingerprint.size(), key.fingerprint.begin());
  return key;
}

const EncryptionKey* own_encryption_key() {
  static std::atomic<const EncryptionKey*> own = nullptr;
  if (const EncryptionKey* const key = own.load()) return key;
  const auto file = text_from_environment(key_file_variable);
  if (!file) return nullptr;
  auto key = std::make_unique<const EncryptionKey>(EncryptionKey::read(*file));
  const EncryptionKey* earlier = nullptr;
  return own.compare_exchange_strong(earlier, key.get()) ? key.release() : earlier;
}

}  // namespace relay::os
