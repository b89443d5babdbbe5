// A simulated process's stack. The library's calls block, so each process needs one of its own, but
// only one runs at a time and the simulator says which.
#pragma once

#include <ucontext.h>

#include <array>
#include <cstddef>
#include <functional>
#include <memory>

namespace relay {
class Updates;
}

namespace relay::sim {

class Fiber {
 public:
  explicit Fiber(std::function<void()> body);
  Fiber(const Fiber&) = delete;
  /// Unwinds the body, if that has not returned.
  ~Fiber();

  /// Runs the body until it yields or returns.
  void resume();
  /// Only from within the body.
  void yield();
  bool has_returned() const { return has_returned_; }

 private:
  struct Unwinding {};

  static void enter();
  /// Exchanges what a real process has to itself.
  void swap_globals();

  std::function<void()> body_;
  std::unique_ptr<std::byte[]> stack_;
  ucontext_t context_{};
  ucontext_t caller_{};
  /// The C++ ABI's list of the exceptions that are being handled, and its count of those in flight.
  std::array<std::byte, sizeof(void*) + sizeof(unsigned)> exceptions_{};
  const Updates* owner_of_open_phase_ = nullptr;
  bool is_to_unwind_ = false;
  bool has_returned_ = false;
};

}  // namespace relay::sim
