#include "os/lasting.hpp"

#include <dlfcn.h>

namespace relay::os {
namespace {

/// Unlike a function's address, its own can't lead to another copy of Relay.
constexpr char landmark = 0;

}  // namespace

void keep_this_code_loaded() {
  Dl_info object{};
  if (::dladdr(&landmark, &object) == 0) return;
  // It fails for the main program, which stays anyway.
  if (::dlopen(object.dli_fname, RTLD_LAZY | RTLD_NOLOAD | RTLD_NODELETE) == nullptr) ::dlerror();
}

}  // namespace relay::os
