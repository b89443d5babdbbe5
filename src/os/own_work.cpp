#include "relay/base/detail/own_work.hpp"

#include <pthread.h>

#include <array>
#include <ctime>

namespace relay::detail {
namespace {

constinit std::atomic<bool> is_watched = false;
/// They take no lock, which a fork could copy, and outlast their threads. A thread that finds none
/// free does without, since those that hold them are at work too.
constinit std::array<WorkSlot, 64> slots;

WorkSlot* take_a_slot() {
  clockid_t clock{};
  if (::pthread_getcpuclockid(::pthread_self(), &clock) != 0) return nullptr;
  for (WorkSlot& slot : slots) {
    int free = 0;
    if (slot.clock.load(std::memory_order_relaxed) == 0 &&
        slot.clock.compare_exchange_strong(free, clock))
      return &slot;
  }
  return nullptr;
}

}  // namespace

void OwnWork::watch() {
  is_watched.store(true, std::memory_order_relaxed);
}

OwnWork::Sample OwnWork::sample() {
  Sample sample;
  for (const WorkSlot& slot : slots) {
    sample.returns += slot.returns.load(std::memory_order_relaxed);
    const clockid_t clock = slot.clock;
    if (clock == 0 || !slot.is_in_relay.load(std::memory_order_relaxed)) continue;
    timespec used{};
    if (::clock_gettime(clock, &used) == 0)
      sample.processor_time += used.tv_sec * std::uint64_t{1'000'000'000} + used.tv_nsec;
    ++sample.processor_time;
  }
  return sample;
}

OwnWork::OwnWork() {
  if (!is_watched.load(std::memory_order_relaxed)) return;
  WorkSlot*& slot = own_work_slot;
  is_outermost_ = slot == nullptr;
  if (is_outermost_) slot = take_a_slot();
  if (slot == nullptr) return;
  was_in_relay_ = slot->is_in_relay.load(std::memory_order_relaxed);
  slot->is_in_relay.store(true, std::memory_order_relaxed);
}

OwnWork::~OwnWork() {
  WorkSlot*& slot = own_work_slot;
  if (slot == nullptr) return;
  slot->is_in_relay.store(was_in_relay_, std::memory_order_relaxed);
  if (!is_outermost_) return;
  slot->clock = 0;
  slot = nullptr;
}

}  // namespace relay::detail
