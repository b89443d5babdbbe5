// An owned file descriptor, and errors from system calls.
#pragma once

#include <string>
#include <utility>

#include "relay/base/error.hpp"

namespace relay::os {

/// Out of descriptors or memory. Unlike other errors, it may pass.
class Exhausted : public Error {
 public:
  using Error::Error;
};

class OutOfMemory : public Exhausted {
 public:
  using Exhausted::Exhausted;
};

/// Throws for the current errno: "could not <action>: <why>", with advice where there is some.
[[noreturn]] void throw_system_error(const std::string& action);

/// The same where there is no disk, so that "no space" speaks of memory.
[[noreturn]] void throw_error_of_memory(const std::string& action);

/// For a thread or a process that could not be started.
inline constexpr const char* advice_on_threads =
    "Raise the limit on processes and threads (ulimit -u, or pids.max), or free some memory";

/// Lifts the soft limit on open files to the hard one.
void raise_descriptor_limit();

/// Takes the number of each standard stream that is closed, or it would go to a socket or to shared
/// memory, and so would what is printed. To use such a stream is still an error.
void reserve_standard_streams();

/// Closes that one, and all above it.
void close_descriptors_from(int first);

class Descriptor {
 public:
  Descriptor() = default;
  explicit Descriptor(int number) : number_(number) {}
  Descriptor(Descriptor&& other) noexcept : number_(std::exchange(other.number_, -1)) {}
  Descriptor& operator=(Descriptor&& other) noexcept;
  ~Descriptor() { close(); }

  /// Takes the result of a system call, and throws if that failed.
  static Descriptor checked(int number, const char* action);

  int number() const { return number_; }
  explicit operator bool() const { return number_ >= 0; }
  void close();
  /// Returns the number, which is then the caller's to close.
  int release();

  /// Peers learn of a crash when this process's sockets close. A forked child that kept one open
  /// would hide the crash, so the child loses every descriptor marked with this.
  void withhold_from_children() const;

 private:
  int number_ = -1;
};

}  // namespace relay::os
