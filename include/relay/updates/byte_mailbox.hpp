// A mailbox for items of any size, from no bytes to a declared maximum that may exceed any buffer.
#pragma once

#include <cstddef>
#include <functional>
#include <memory>
#include <span>

#include "relay/updates/detail/handle_anchor.hpp"
#include "relay/updates/detail/registration.hpp"
#include "relay/updates/options.hpp"
#include "relay/updates/updates.hpp"

namespace relay {

class SizedChute;

class ByteMailbox {
 public:
  /// Gets a whole item, unaligned and valid during the call. The rules are those of Mailbox.
  using Handler = std::function<void(std::span<const std::byte> item, Rank from)>;

  /// `max_item_bytes` is below 4 GiB, and the same in every process.
  ByteMailbox(Updates& updates, std::size_t max_item_bytes, Handler handler,
              const UpdateOptions& options = {});
  ~ByteMailbox();

  /// Items from one process to one target are handled in the order sent, whatever their sizes.
  /// Handlers may run during the call, and must not change or move the item.
  void send(Rank target, std::span<const std::byte> item);

  /// A larger item than this waits until its target has granted it room, which takes a round trip.
  std::size_t max_unasked_bytes() const;
  /// Conveyors, assembly memory and the overflow cap. It holds however many send at once.
  std::size_t memory_bound_bytes() const;

 private:
  friend class ThreadHandle<ByteMailbox>;

  detail::Registration registration_;
  std::unique_ptr<SizedChute> chute_;
  detail::HandleAnchor anchor_;
};

}  // namespace relay
