// One epoch of a conveyor, written as straight-line code:
//
//   auto epoch = begin_epoch<Item>(crew, [&](const Item& item, Rank from) { ... });
//   for (...) epoch.send(target, item);
//   epoch.finish();
//
// The receiver runs inside send(), poll() and finish(). If the job fails, they throw JobFailed.
#pragma once

#include <chrono>
#include <cstring>
#include <span>
#include <utility>

#include "crew/crew.hpp"

namespace relay::crew {

template <Item T, typename Receiver>
class Epoch {
 public:
  Epoch(Crew& crew, Receiver receiver)
      : crew_(crew), conveyor_(crew.conveyor()), receiver_(std::move(receiver)) {
    conveyor_.begin(sizeof(T));
  }

  void send(Rank target, const T& item) {
    while (!conveyor_.push(target, std::as_bytes(std::span{&item, 1}))) poll();
  }

  void poll() { turn(/*no_more_sends=*/false); }

  /// For a process that is busy between sends, so that others don't wait for it. Polls in quick
  /// succession that move nothing would pass for waiting, and nap for ever longer.
  void poll_while_busy() {
    if (Clock::now() < polled_at_ + std::chrono::microseconds{200}) return;
    poll();
    polled_at_ = Clock::now();
  }

  /// Returns once everyone's items have been received.
  void finish() {
    while (turn(/*no_more_sends=*/true) == Status::working) {
    }
  }

 private:
  using Clock = std::chrono::steady_clock;

  Status turn(bool no_more_sends) {
    const Status status = conveyor_.advance(no_more_sends);
    if (status == Status::failed) throw JobFailed{*conveyor_.failure()};
    if (status == Status::done) return status;
    while (const auto arrival = conveyor_.pull()) {
      T item;
      std::memcpy(&item, arrival->item.data(), sizeof item);
      receiver_(item, arrival->from);
    }
    crew_.attend_in_epoch();
    return status;
  }

  Crew& crew_;
  ByteConveyor& conveyor_;
  Receiver receiver_;
  Clock::time_point polled_at_;
};

template <Item T, typename Receiver>
Epoch<T, Receiver> begin_epoch(Crew& crew, Receiver receiver) {
  return {crew, std::move(receiver)};
}

}  // namespace relay::crew
