#include "link/ucx/library.hpp"

#include <dlfcn.h>
#include <ucs/debug/log_def.h>
#include <unistd.h>

#include <array>
#include <cstdio>

#include "os/log.hpp"
#include "os/signals.hpp"
#include "relay/base/error.hpp"

namespace relay::ucx {
namespace {

constexpr const char* library_name = "libucp.so.0";

/// UCX would write to standard output, and takes a peer that exits for an error.
ucs_log_func_rc_t pass_to_log(const char* /*file*/, unsigned /*line*/, const char* /*function*/,
                              ucs_log_level_t /*level*/, const ucs_log_component_config_t*,
                              const char* format, va_list arguments) {
  std::array<char, 1024> text{};
  if (std::vsnprintf(text.data(), text.size(), format, arguments) > 0) {
    os::log(os::LogLevel::info, "UCX: ", text.data());
  }
  return UCS_LOG_FUNC_RC_STOP;
}

void* load() {
  // The program, or its MPI, already uses UCX, and has set it up as it likes.
  if (void* const handle = ::dlopen(library_name, RTLD_NOW | RTLD_NOLOAD)) return handle;

  const os::KeptSignalHandlers kept;
  // The copy that Relay was built with need not be where the loader looks.
  void* handle = ::dlopen(library_name, RTLD_NOW);
  if (handle == nullptr) handle = ::dlopen(RELAY_UCX_LIBRARY, RTLD_NOW);
  if (handle == nullptr) {
    throw Error(concat("could not load UCX: ", ::dlerror(),
                       ". Install it on every host, or add its folder to LD_LIBRARY_PATH"));
  }
  if (void* const push_handler = ::dlsym(handle, "ucs_log_push_handler")) {
    reinterpret_cast<decltype(&ucs_log_push_handler)>(push_handler)(pass_to_log);
  }
  return handle;
}

}  // namespace

Library::Library() : handle_(load()), process_id_(::getpid()) {}

const Library& Library::get() {
  static const Library library;
  return library;
}

void Library::check(ucs_status_t status, const char* action) const {
  if (status == UCS_OK) return;
  throw Error(concat("could not ", action, ": ", ucs_status_string(status),
                     ". RELAY_LOG=info shows what UCX has to say"));
}

bool Library::is_inherited() const {
  return ::getpid() != process_id_;
}

void* Library::find_symbol(const char* name) const {
  if (void* const symbol = ::dlsym(handle_, name)) return symbol;
  throw Error(concat("could not find ", name, " in UCX. Install version 1.13 or later"));
}

}  // namespace relay::ucx
