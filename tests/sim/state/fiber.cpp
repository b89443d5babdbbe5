#include "fiber.hpp"

#include <cxxabi.h>

#include <algorithm>
#include <utility>

// The source itself, to reach the one variable that the library keeps for a whole process.
#include "updates/updates.cpp"

namespace relay::sim {
namespace {

constexpr std::size_t stack_bytes = 256 << 10;

Fiber* entering = nullptr;

}  // namespace

Fiber::Fiber(std::function<void()> body)
    : body_(std::move(body)), stack_(std::make_unique_for_overwrite<std::byte[]>(stack_bytes)) {
  ::getcontext(&context_);
  context_.uc_stack = {.ss_sp = stack_.get(), .ss_size = stack_bytes};
  context_.uc_link = &caller_;
  ::makecontext(&context_, enter, 0);
}

Fiber::~Fiber() {
  is_to_unwind_ = true;
  if (!has_returned_) resume();
}

void Fiber::resume() {
  entering = this;
  swap_globals();
  ::swapcontext(&caller_, &context_);
  swap_globals();
}

void Fiber::yield() {
  if (!is_to_unwind_) ::swapcontext(&context_, &caller_);
  if (is_to_unwind_) throw Unwinding{};
}

void Fiber::enter() {
  Fiber& self = *entering;
  try {
    if (!self.is_to_unwind_) self.body_();
  } catch (const Unwinding&) {
    // Its process was killed.
  }
  self.has_returned_ = true;
}

void Fiber::swap_globals() {
  std::swap_ranges(exceptions_.begin(), exceptions_.end(),
                   reinterpret_cast<std::byte*>(abi::__cxa_get_globals()));
  owner_of_open_phase_ = owner_of_open_phase.exchange(owner_of_open_phase_);
}

}  // namespace relay::sim
