#include "os/openssl.hpp"

#include <dlfcn.h>

#include <new>
#include <string>

#include "os/text.hpp"
#include "relay/base/error.hpp"

namespace relay::os {
namespace {

/// Of the version whose headers this was built with.
std::string library_name() {
#ifdef OPENSSL_SHLIB_VERSION
  return concat("libssl.so.", OPENSSL_SHLIB_VERSION);
#else
  return "libssl.so." SHLIB_VERSION_NUMBER;
#endif
}

void* load() {
  const std::string name = library_name();
  void* handle = ::dlopen(name.c_str(), RTLD_NOW);
  // The copy that Relay was built with need not be where the loader looks.
  if (handle == nullptr)
    handle = ::dlopen(concat(RELAY_OPENSSL_FOLDER "/", name).c_str(), RTLD_NOW);
  if (handle == nullptr) {
    throw Error(concat("could not load OpenSSL, which encryption needs: ", ::dlerror(),
                       ". Install it on every host, or add its folder to LD_LIBRARY_PATH"));
  }
  return handle;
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
