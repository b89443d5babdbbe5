// A program may call Relay from a global's destructor, an exit handler or a thread's end. So the
// library has no static or thread-local with a destructor, and Clang's builds refuse one.
#pragma once

namespace relay::os {

/// The process's one object of that type, which is made at the first call and never destroyed.
template <typename Object>
Object& lasting() {
  static auto* const only = new Object;
  return *only;
}

/// For code that the system will call back, even if the program closes the plugin that has it.
void keep_this_code_loaded();

}  // namespace relay::os
