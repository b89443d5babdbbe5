#include "os/openssl.hpp"

#include <dlfcn.h>

#include <cstdlib>
#include <new>
#include <string>

#include "os/encryption_key.hpp"
#include "os/text.hpp"
#include "relay/base/error.hpp"

namespace relay::os {
namespace {

/// Of the version whose headers this was built with.
#ifdef OPENSSL_SHLIB_VERSION
#define RELAY_OPENSSL_SUFFIX ".so." OPENSSL_MSTR(OPENSSL_SHLIB_VERSION)
#else
#define RELAY_OPENSSL_SUFFIX ".so." SHLIB_VERSION_NUMBER
#endif

void* try_load() {
  void* const handle = ::dlopen("libssl" RELAY_OPENSSL_SUFFIX, RTLD_NOW);
  // The copy that Relay was built with need not be where the loader looks.
  return handle != nullptr
             ? handle
             : ::dlopen(RELAY_OPENSSL_FOLDER "/libssl" RELAY_OPENSSL_SUFFIX, RTLD_NOW);
}

void* load() {
  if (void* const handle = try_load()) return handle;
  throw Error(concat("could not load OpenSSL, which encryption needs: ", ::dlerror(),
                     ". Install it on every host, or add its folder to LD_LIBRARY_PATH"));
}

/// OpenSSL shuts itself down at the exit, unless its first user tells it not to. Relay may be
/// called after that, so it is the first, ahead of the program's globals. A program that is linked
/// with OpenSSL may use it to fetch its key, and name that only then.
[[gnu::constructor(101)]] void keep_openssl_to_the_end() {
  void* const handle = std::getenv(key_file_variable) != nullptr
                           ? try_load()
                           : ::dlopen("libcrypto" RELAY_OPENSSL_SUFFIX, RTLD_NOW | RTLD_NOLOAD);
  if (void* const start = handle != nullptr ? ::dlsym(handle, "OPENSSL_init_crypto") : nullptr)
    reinterpret_cast<decltype(&::OPENSSL_init_crypto)>(start)(OPENSSL_INIT_NO_ATEXIT, nullptr);
  ::dlerror();
}

}  // namespace

OpenSsl::OpenSsl() : handle_(load()) {
  // Relay's threads may still be sending while the program exits.
  check(OPENSSL_init_ssl(OPENSSL_INIT_NO_ATEXIT, nullptr) == 1, "start OpenSSL");
}

const OpenSsl& OpenSsl::get() {
  static const OpenSsl library;
  return library;
}

void OpenSsl::check(bool has_worked, const char* action) const {
  if (has_worked) return;
  const unsigned long error = ERR_get_error();
  ERR_clear_error();
  if (OPENSSL_init_crypto(0, nullptr) != 1) {
    throw Error(concat("could not ", action,
                       ": the program has shut OpenSSL down. Don't call OPENSSL_cleanup(), and set "
                       "RELAY_KEY_FILE before the program starts"));
  }
  // It takes memory to record an error, too.
  if (error == 0 || ERR_GET_REASON(error) == ERR_R_MALLOC_FAILURE) throw std::bad_alloc{};
  const char* const reason = ERR_reason_error_string(error);
  throw Error(concat("could not ", action, ": ", reason != nullptr ? reason : "OpenSSL refuses"));
}

void* OpenSsl::find_symbol(const char* name) const {
  if (void* const symbol = ::dlsym(handle_, name)) return symbol;
  throw Error(concat("could not find ", name, " in OpenSSL. Install version 3"));
}

}  // namespace relay::os
