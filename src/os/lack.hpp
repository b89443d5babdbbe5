// Which errors mean that the system has refused this process something, whoever has thrown them.
#pragma once

#include <exception>
#include <new>
#include <system_error>

#include "os/descriptor.hpp"

namespace relay::os {

/// This host's copy of a file is missing or wrong, and those of others may be right.
class LacksInput : public Error {
 public:
  using Error::Error;
};

/// "memory", "descriptors", "threads" or "readable input". Null for any other error.
inline const char* lack_behind(const std::exception& error) {
  if (dynamic_cast<const std::bad_alloc*>(&error) != nullptr ||
      dynamic_cast<const OutOfMemory*>(&error) != nullptr)
    return "memory";
  if (dynamic_cast<const Exhausted*>(&error) != nullptr) return "descriptors";
  if (dynamic_cast<const LacksInput*>(&error) != nullptr) return "readable input";
  const auto* const refusal = dynamic_cast<const std::system_error*>(&error);
  if (refusal == nullptr) return nullptr;
  const std::error_code code = refusal->code();
  if (code == std::errc::not_enough_memory) return "memory";
  if (code == std::errc::too_many_files_open || code == std::errc::too_many_files_open_in_system)
    return "descriptors";
  return code == std::errc::resource_unavailable_try_again ? "threads" : nullptr;
}

}  // namespace relay::os
