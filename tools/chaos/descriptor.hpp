// Owns a file descriptor.
#pragma once

#include <unistd.h>

#include <string>
#include <utility>

#include "system_error.hpp"

namespace chaos {

class Descriptor {
 public:
  /// Takes the result of a system call that tried to do `action`, and throws if that failed.
  Descriptor(int number, const std::string& action) : number_(number) {
    if (number < 0) throw_system_error(action);
  }
  Descriptor(Descriptor&& other) noexcept : number_(std::exchange(other.number_, -1)) {}
  Descriptor& operator=(Descriptor&& other) noexcept {
    std::swap(number_, other.number_);
    return *this;
  }
  ~Descriptor() {
    if (number_ >= 0) ::close(number_);
  }

  int number() const { return number_; }

 private:
  int number_;
};

}  // namespace chaos
