// A hash map whose updates carry a Message, such as HashMap<Key, std::string, Assign>.
//
// The message travels in a mailbox. At the owner it is held under a ticket, and the ticket takes
// the path of any update in place, so it waits for a walk and a State keeps the result.
#pragma once

#include <concepts>
#include <cstdint>
#include <memory>
#include <unordered_map>
#include <utility>

#include "relay/updates/hash_map.hpp"
#include "relay/updates/mailbox.hpp"
#include "relay/updates/message.hpp"

namespace relay {
namespace detail {

enum class MessageTicket : std::uint64_t {};

/// Applies the program's operation with the message that a ticket stands for. Copies share those.
template <typename Key, typename Value, typename Operation, typename Argument>
class WithHeldMessage {
 public:
  explicit WithHeldMessage(Operation operation)
      : shared_(std::make_shared<Shared>(Shared{std::move(operation)})) {}

  MessageTicket hold(const Argument& message) const {
    const MessageTicket ticket{shared_->tickets++};
    shared_->held.emplace(ticket, message);
    return ticket;
  }

  auto operator()(const Key& key, Value& value, const MessageTicket& ticket) const {
    const auto message = shared_->held.extract(ticket);
    return operate(shared_->operation, key, value, std::as_const(message.mapped()));
  }

 private:
  struct Shared {
    Operation operation;
    std::unordered_map<MessageTicket, Argument> held = {};
    std::uint64_t tickets = 0;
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
    Base::update_here(key, holding_.hold(argument));
  }

  std::size_t memory_bound_bytes() const {
    return Base::memory_bound_bytes() + mailbox_.memory_bound_bytes();
  }

 private:
  HashMap(const Holding& holding, Updates& updates, const UpdateOptions& options)
      : Base(updates, options, holding),
        holding_(holding),
        mailbox_(
            updates,
            [this](const Update& update, Rank /*from*/) {
              update_here(update.first, update.second);
            },
            detail::labelled<HashMap>(options)) {}

  Holding holding_;
  Mailbox<Update> mailbox_;
};

}  // namespace relay
