// One epoch of a conveyor, written as straight-line code:
//
//   auto epoch = begin_epoch<Item>(team, [&](const Item& item, relay::Rank from) { ... });
//   for (...) epoch.send(target, item);
//   epoch.finish();
//
// The receiver runs inside send(), poll() and finish(). If the job fails, they throw JobFailed.
#pragma once

#include <cstring>
#include <span>
#include <utility>

#include "team/team.hpp"

namespace kmer {

template <relay::Item T, typename Receiver>
class Epoch {
 public:
  Epoch(Team& team, Receiver receiver)
      : team_(team), conveyor_(team.conveyor()), receiver_(std::move(receiver)) {
    conveyor_.begin(sizeof(T));
  }

  void send(relay::Rank target, const T& item) {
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
    while (turn(/*no_more_sends=*/true) == relay::Status::working) {
    }
  }

 private:
  relay::Status turn(bool no_more_sends) {
    const relay::Status status = conveyor_.advance(no_more_sends);
    if (status == relay::Status::failed) throw JobFailed{*conveyor_.failure()};
    if (status == relay::Status::done) return status;
    while (const auto arrival = conveyor_.pull()) {
      T item;
      std::memcpy(&item, arrival->item.data(), sizeof item);
      receiver_(item, arrival->from);
    }
    team_.attend_in_epoch();
    return status;
  }

  Team& team_;
  relay::ByteConveyor& conveyor_;
  Receiver receiver_;
  Clock::time_point polled_at_;
};

template <relay::Item T, typename Receiver>
Epoch<T, Receiver> begin_epoch(Team& team, Receiver receiver) {
  return {team, std::move(receiver)};
}

}  // namespace kmer
