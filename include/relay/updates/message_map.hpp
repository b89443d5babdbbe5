// A hash map whose updates carry a Message, such as HashMap<Key, std::string, Assign>.
//
// The message travels in a mailbox. At the owner a ticket stands for it, and takes the path of any
// update in place, so a State keeps the result. If the ticket must wait for a walk, the message's
// bytes wait just before it. No ticket waits in a table's buffer.
#pragma once

#include <concepts>
#include <cstdint>
#include <memory>
#include <span>
#include <utility>

#include "relay/updates/hash_map.hpp"
#include "relay/updates/mailbox.hpp"
#include "relay/updates/message.hpp"

namespace relay {
namespace detail {

enum class MessageTicket : std::uint64_t { at_hand, held_back };

/// Applies the program's operation with the message that a ticket stands for. Copies share those.
template <typename Key, typename Value, typename Operation, typename Argument>
class WithHeldMessage {
 public:
  explicit WithHeldMessage(Operation operation)
      : shared_(std::make_shared<Shared>(Shared{std::move(operation)})) {}

  /// It must live until its ticket has been applied.
  void keep_at_hand(const Argument& message) const { shared_->at_hand = &message; }
  /// The next ticket that was held back stands for this.
  void take_held_back(std::span<const std::byte> bytes) const {
    Reader reader{{reinterpret_cast<const char*>(bytes.data()), bytes.size()}};
    take_message(reader, shared_->held_back);
  }

  auto operator()(const Key& key, Value& value, const MessageTicket& ticket) const {
    const Argument& message =
        ticket == MessageTicket::at_hand ? *shared_->at_hand : shared_->held_back;
    return operate(shared_->operation, key, value, message);
  }

 private:
  struct Shared {
    Operation operation;
    const Argument* at_hand = nullptr;
    Argument held_back = {};
  };

  std::shared_ptr<Shared> shared_;
};

template <typename Key, typename Value, typename Operation, typename Argument>
using MapOfTickets =
    HashMap<Key, Value, WithHeldMessage<Key, Value, Operation, Argument>, MessageTicket>;

}  // namespace detail

template <KeyType Key, typename Value, typename Operation, ItemOrMessage Argument>
requires Message<Argument>
class HashMap<Key, Value, Operation, Argument>
    : public detail::MapOfTickets<Key, Value, Operation, Argument> {
  using Base = detail::MapOfTickets<Key, Value, Operation, Argument>;
  using Holding = detail::WithHeldMessage<Key, Value, Operation, Argument>;
  using Update = std::pair<Key, Argument>;

  static_assert(!detail::is_wrapped<Operation> && !std::derived_from<Operation, Min> &&
                    !std::derived_from<Operation, Max>,
                "an update that carries a string or a vector can't be Combining, Erasable, Min or "
                "Max. Write an operation of your own, which may return Fate::drop");

 public:
  explicit HashMap(Updates& updates, const UpdateOptions& options = {}, Operation operation = {})
      : HashMap(Holding{std::move(operation)}, updates, options) {}

  /// One process's updates of one owner are applied in the order made.
  void update(const Key& key, const Argument& argument) {
    mailbox_.send_parts(this->owner(key), key, argument);
  }

  void update_here(const Key& key, const Argument& argument) {
    // It may be a value of this map, which the update can move.
    apply_here(key, Argument(argument));
  }

  std::size_t memory_bound_bytes() const {
    return Base::memory_bound_bytes() + mailbox_.memory_bound_bytes();
  }

 private:
  HashMap(const Holding& holding, Updates& updates, const UpdateOptions& options)
      : Base(updates, without_buffer(options), holding),
        holding_(holding),
        mailbox_(
            updates,
            [this](const Update& update, Rank /*from*/) {
              apply_here(update.first, update.second);
            },
            detail::labelled<HashMap>(options)) {
    this->chute().take_attachments_with(
        [holding](std::span<const std::byte> bytes) { holding.take_held_back(bytes); });
  }

  static UpdateOptions without_buffer(UpdateOptions options) {
    options.may_reorder_keys = false;
    return options;
  }

  void apply_here(const Key& key, const Argument& argument) {
    if (!this->chute().is_walked()) {
      const detail::ThreadGuard::Entry entry{this->chute().thread_guard()};
      if (!entry || !this->chute().admit_updates_in_place()) return;
      holding_.keep_at_hand(argument);
      return Base::update_here(key, detail::MessageTicket::at_hand);
    }
    detail::Bytes bytes;
    detail::put_message(bytes, argument);
    this->chute().hold_back_attachment(std::as_bytes(std::span{bytes}));
    Base::update_here(key, detail::MessageTicket::held_back);
  }

  Holding holding_;
  Mailbox<Update> mailbox_;
};

}  // namespace relay
