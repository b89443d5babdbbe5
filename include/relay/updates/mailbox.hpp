// A mailbox runs a handler on every item sent to this process. The handler may send more:
//
//   relay::Mailbox<Step> walk{updates, [&](const Step& step, relay::Rank /*from*/) {
//     if (auto next = follow(step)) walk.send(owner(*next), *next);
//   }};
#pragma once

#include <concepts>
#include <cstddef>
#include <utility>

#include "relay/updates/detail/handle_anchor.hpp"
#include "relay/updates/detail/label.hpp"
#include "relay/updates/detail/registration.hpp"
#include "relay/updates/detail/typed_chute.hpp"

namespace relay {

class DisjointSets;

template <Item T>
class Mailbox {
 public:
  /// What one call of a handler sends may have to wait in overflow memory.
  static constexpr std::size_t largest_batch = 256;

  /// The handler may use any mailbox or container of the same Updates. It runs inside this
  /// process's own updates, serve() and finish(), and never inside another handler.
  template <std::invocable<const T&, Rank> Handler>
  Mailbox(Updates& updates, Handler handler, const UpdateOptions& options = {})
      : registration_(updates, typeid(Mailbox), options),
        chute_(updates, detail::Reach::anywhere, detail::labelled<Mailbox>(options),
               std::move(handler)),
        anchor_(updates) {}

  /// The same with handler(batch), which gets up to largest_batch items at a time.
  template <typename Handler>
  requires(!std::invocable<Handler, const T&, Rank> && std::invocable<Handler&, Arrivals<T>>)
      Mailbox(Updates& updates, Handler handler, const UpdateOptions& options = {})
      : registration_(updates, typeid(Mailbox), options),
        chute_(updates, detail::Reach::anywhere, detail::labelled<Mailbox>(options),
               detail::Puller{[handle = std::move(handler)](Conveyor<T>& conveyor) mutable {
                 const Arrivals<T> batch = conveyor.pull_batch(largest_batch);
                 if (!batch.empty()) handle(batch);
                 return !batch.empty();
               }}),
        anchor_(updates) {}

  /// Items from one process to one target are handled in the order sent.
  [[gnu::always_inline]] void send(Rank target, const T& item) { chute_.send(target, item); }

  /// The conveyor's bound and the overflow cap.
  std::size_t memory_bound_bytes() const { return chute_.memory_bound_bytes(); }
  /// Of the conveyor underneath.
  Statistics statistics() const { return chute_.statistics(); }

 private:
  friend class DisjointSets;
  friend class ThreadHandle<Mailbox>;

  detail::Registration registration_;
  detail::TypedChute<T> chute_;
  detail::HandleAnchor anchor_;
};

}  // namespace relay
