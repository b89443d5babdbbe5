// A mailbox runs a handler on every item sent to this process. The handler may send more:
//
//   relay::Mailbox<Step> walk{updates, [&](const Step& step, relay::Rank /*from*/) {
//     if (auto next = follow(step)) walk.send(owner(*next), *next);
//   }};
#pragma once

#include <algorithm>
#include <concepts>
#include <cstddef>
#include <cstdint>
#include <memory>
#include <span>
#include <string>
#include <utility>

#include "relay/base/detail/own_work.hpp"
#include "relay/updates/byte_mailbox.hpp"
#include "relay/updates/detail/handle_anchor.hpp"
#include "relay/updates/detail/label.hpp"
#include "relay/updates/detail/registration.hpp"
#include "relay/updates/detail/typed_chute.hpp"
#include "relay/updates/message.hpp"

namespace relay {

class DisjointSets;

template <ItemOrMessage T>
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
                 if (batch.empty()) return false;
                 const detail::ProgramsCode call;
                 handle(batch);
                 return true;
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

/// For strings and the like, which travel as the items of a ByteMailbox.
template <ItemOrMessage T>
requires Message<T>
class Mailbox<T> {
 public:
  /// The rules for the handler are the same. A message may take half of options.assembly_bytes.
  template <std::invocable<const T&, Rank> Handler>
  Mailbox(Updates& updates, Handler handler, const UpdateOptions& options = {})
      : most_bytes_(std::min<std::size_t>(options.assembly_bytes / 2, UINT32_MAX)),
        bytes_(
            updates, most_bytes_,
            // A std::function must be able to copy it.
            [this, handle = std::make_shared<Handler>(std::move(handler))](
                std::span<const std::byte> bytes, Rank from) {
              detail::Reader reader{{reinterpret_cast<const char*>(bytes.data()), bytes.size()}};
              detail::take_message(reader, arrived_);
              (*handle)(std::as_const(arrived_), from);
            },
            detail::labelled<Mailbox>(options)) {}

  /// Messages from one process to one target are handled in the order sent.
  void send(Rank target, const T& message) { send_parts(target, message); }

  std::size_t memory_bound_bytes() const { return bytes_.memory_bound_bytes(); }

 private:
  template <KeyType, typename Value, typename, ItemOrMessage>
  friend class HashMap;

  /// Sends the pair or the tuple of those, without making it.
  void send_parts(Rank target, const auto&... parts) {
    // It is the call's own, since a handler may send while this one waits.
    detail::Bytes bytes;
    (detail::put_message(bytes, parts), ...);
    if (bytes.size() > most_bytes_) {
      throw MisuseError("a message takes " + std::to_string(bytes.size()) + " bytes, but only " +
                        std::to_string(most_bytes_) +
                        " may travel at once. Raise assembly_bytes to twice its size");
    }
    bytes_.send(target, std::as_bytes(std::span{bytes}));
  }

  std::size_t most_bytes_;
  /// Handlers never nest, so one serves all arrivals.
  T arrived_{};
  ByteMailbox bytes_;
};

}  // namespace relay
