// The border that no exception crosses: each becomes an error code and a message.
#pragma once

#include <string_view>

#include "relay.h"

namespace relay::c {

/// Keeps the message for relay_error_message(), and returns the code.
int report(int code, std::string_view message) noexcept;

/// Only inside a catch block.
int report_current_exception() noexcept;

/// Runs the body of a C function.
template <typename Body>
[[gnu::always_inline]] inline auto guarded(Body body) noexcept -> decltype(body()) {
  try {
    return body();
  } catch (...) {
    return report_current_exception();
  }
}

[[noreturn]] void reject_null(const char* what);

template <typename T>
T* required(T* pointer, const char* what) {
  if (pointer == nullptr) [[unlikely]] {
    reject_null(what);
  }
  return pointer;
}

}  // namespace relay::c
