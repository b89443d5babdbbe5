#include "os/encryption_key.hpp"

#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <atomic>
#include <cerrno>
#include <cstdlib>
#include <map>
#include <mutex>
#include <string>
#include <system_error>

#include "os/address.hpp"
#include "os/descriptor.hpp"
#include "os/lasting.hpp"
#include "os/openssl.hpp"
#include "os/text.hpp"

namespace relay::os {
namespace {

constexpr std::size_t shortest_key_bytes = 32;
constexpr std::size_t longest_file_bytes = 4096;

constexpr const char* how_to_make_one =
    "Make a key with `(umask 077; openssl rand -hex 32 > relay.key)`";

[[noreturn]] void refuse(const std::filesystem::path& file, const std::string& why) {
  throw MisuseError(concat("the key file ", file.string(), " on ", host_name(), " ", why));
}

[[noreturn]] void refuse_as_unreadable(const std::filesystem::path& file) {
  refuse(file, concat("can't be read: ", std::generic_category().message(errno),
                      ". Every host needs it at the path of its --key-file or RELAY_KEY_FILE"));
}

/// The keys that the variable has named. They stay, whatever becomes of their files.
struct NamedKeys {
  /// The caller holds the mutex.
  const EncryptionKey* named_now() {
    const char* const file = std::getenv(key_file_variable);
    if (file == nullptr) return nullptr;
    if (*file == '\0') {
      throw MisuseError(
          concat(key_file_variable, " is empty on ", host_name(),
                 ". Set it to the key's file, or unset it to run without encryption"));
    }
    if (!by_path.contains(file)) by_path.emplace(file, EncryptionKey::read(file));
    return last = &by_path.at(file);
  }

  std::mutex mutex;
  std::map<std::string, EncryptionKey> by_path;
  const EncryptionKey* last = nullptr;
};

/// Those that have succeeded or are under way. Both change only under the mutex of NamedKeys.
std::atomic<int> joins = 0;
std::atomic<const EncryptionKey*> key_of_jobs = nullptr;

thread_local int readings_of_results = 0;

}  // namespace

std::string_view trimmed(std::string_view text) {
  constexpr std::string_view byte_order_mark = "\xef\xbb\xbf";
  constexpr std::string_view blanks = " \t\r\n";
  if (text.starts_with(byte_order_mark)) text.remove_prefix(byte_order_mark.size());
  text = text.substr(0, text.find_last_not_of(blanks) + 1);
  return text.substr(std::min(text.find_first_not_of(blanks), text.size()));
}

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
  if (joins > 0 && readings_of_results == 0) return key_of_jobs;
  auto& keys = lasting<NamedKeys>();
  const std::scoped_lock lock{keys.mutex};
  keys.named_now();
  return keys.last;
}

KeyFixing::KeyFixing() {
  auto& keys = lasting<NamedKeys>();
  const std::scoped_lock lock{keys.mutex};
  const EncryptionKey* const named = keys.named_now();
  if (joins == 0) key_of_jobs = keys.last = named;
  if (named != nullptr && (key_of_jobs == nullptr || *named != *key_of_jobs)) {
    throw MisuseError(concat("join: this process on ", host_name(), " has joined a job with ",
                             key_of_jobs == nullptr ? "no key" : "another key",
                             ", and keeps to that. Set ", key_file_variable,
                             " before its first join, or use a new process"));
  }
  ++joins;
}

KeyFixing::~KeyFixing() {
  if (std::uncaught_exceptions() == exceptions_) return;
  const std::scoped_lock lock{lasting<NamedKeys>().mutex};
  --joins;
}

ReadingResults::ReadingResults() {
  ++readings_of_results;
}

ReadingResults::~ReadingResults() {
  --readings_of_results;
}

}  // namespace relay::os
